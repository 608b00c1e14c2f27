<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.epochstream</groupId>
    <artifactId>epochstream-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>epochstream-tools</artifactId>
  <description>The commands for development, simulation and benchmarks</description>

  <dependencies>
    <dependency>
      <groupId>io.epochstream</groupId>
      <artifactId>epochstream-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.epochstream</groupId>
      <artifactId>epochstream-bench</artifactId>
    </dependency>
  </dependencies>

  <build>
    <finalName>epochstream-tools</finalName>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <archive>
            <manifest>
              <mainClass>io.epochstream.tools.ToolsMain</mainClass>
              <addClasspath>true</addClasspath>
              <classpathPrefix>lib/</classpathPrefix>
              <addDefaultImplementationEntries>true</addDefaultImplementationEntries>
            </manifest>
          </archive>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
