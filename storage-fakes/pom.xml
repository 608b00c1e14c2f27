<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.epochstream</groupId>
    <artifactId>epochstream-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>epochstream-storage-fakes</artifactId>
  <description>A disk and a key-value store on the heap that model crashes, for tests and the simulation</description>

  <dependencies>
    <dependency>
      <groupId>io.epochstream</groupId>
      <artifactId>epochstream-storage</artifactId>
    </dependency>
  </dependencies>
</project>
