<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <groupId>com.ledgerline</groupId>
  <artifactId>tso</artifactId>
  <version>0.4.0</version>
  <name>tso</name>
  <description>Client of the tso timestamp oracle, through its agent's Unix socket</description>
  <url>https://github.com/ledgerline/tso</url>
  <licenses>
    <license>
      <name>Apache-2.0</name>
    </license>
  </licenses>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <!-- These are properties so that an offline build can name the versions that its distribution has. -->
    <version.compiler>3.10.1</version.compiler>
    <version.install>3.1.0</version.install>
    <version.jar>3.3.0</version.jar>
    <version.resources>3.3.0</version.resources>
    <version.surefire>2.22.2</version.surefire>
  </properties>

  <build>
    <pluginManagement>
      <plugins>
        <plugin>
          <artifactId>maven-compiler-plugin</artifactId>
          <version>${version.compiler}</version>
        </plugin>
        <plugin>
          <artifactId>maven-install-plugin</artifactId>
          <version>${version.install}</version>
        </plugin>
        <plugin>
          <artifactId>maven-jar-plugin</artifactId>
          <version>${version.jar}</version>
        </plugin>
        <plugin>
          <artifactId>maven-resources-plugin</artifactId>
          <version>${version.resources}</version>
        </plugin>
        <plugin>
          <artifactId>maven-surefire-plugin</artifactId>
          <version>${version.surefire}</version>
        </plugin>
      </plugins>
    </pluginManagement>
  </build>
</project>
