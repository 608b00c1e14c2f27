<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.epochstream</groupId>
    <artifactId>epochstream-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>epochstream-testkit</artifactId>
  <description>Simulated workflow engine, history checker, simulation and fault injection</description>

  <dependencies>
    <dependency>
      <groupId>io.epochstream</groupId>
      <artifactId>epochstream-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.epochstream</groupId>
      <artifactId>epochstream-resolver</artifactId>
    </dependency>
    <dependency>
      <groupId>io.epochstream</groupId>
      <artifactId>epochstream-server</artifactId>
    </dependency>
    <dependency>
      <groupId>io.epochstream</groupId>
      <artifactId>epochstream-test-support</artifactId>
    </dependency>
    <dependency>
      <groupId>io.epochstream</groupId>
      <artifactId>epochstream-storage-fakes</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
    <dependency>
      <groupId>net.bytebuddy</groupId>
      <artifactId>byte-buddy</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>net.bytebuddy</groupId>
      <artifactId>byte-buddy-agent</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
