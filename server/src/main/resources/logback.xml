<configuration>
  <!-- Logback would print its own warnings to standard output, which carries the results of commands. -->
  <statusListener class="ch.qos.logback.core.status.NopStatusListener"/>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- Messages may quote stream names, so control characters are replaced. -->
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level %logger{0}: %replace(%msg){'\p{Cc}', '?'}%n</pattern>
    </encoder>
  </appender>
  <logger name="io.netty" level="WARN"/>
  <logger name="org.apache.kafka" level="ERROR"/>
  <root level="${epochstream.log.level:-INFO}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
