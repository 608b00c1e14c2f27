<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %level %logger{0}: %msg%n%ex{1}</pattern>
    </encoder>
  </appender>
  <!-- The SDK logs each injected failure as a warning. -->
  <logger name="io.temporal" level="${temporal.log.level:-ERROR}"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
