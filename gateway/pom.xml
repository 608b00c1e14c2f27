<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.epochstream</groupId>
    <artifactId>epochstream-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>epochstream-gateway</artifactId>
  <description>Client sessions, HTTP and server-sent events</description>

  <dependencies>
    <dependency>
      <groupId>io.epochstream</groupId>
      <artifactId>epochstream-shard</artifactId>
    </dependency>
    <dependency>
      <groupId>io.epochstream</groupId>
      <artifactId>epochstream-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http2</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>io.epochstream</groupId>
      <artifactId>epochstream-test-support</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
