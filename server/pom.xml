<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
    xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.tailblame</groupId>
    <artifactId>tailblame-parent</artifactId>
    <version>0.6.0</version>
  </parent>

  <artifactId>tailblame-server</artifactId>
  <description>Servers from the fleet file, embedded or as sidecars, with the command line and the dashboard.</description>

  <!-- Only the command line needs the optional ones. An app that embeds a server has its own. -->
  <dependencies>
    <dependency>
      <groupId>io.tailblame</groupId>
      <artifactId>tailblame-cluster</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.tailblame</groupId>
      <artifactId>tailblame-source-http</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.tailblame</groupId>
      <artifactId>tailblame-source-postgres</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.tailblame</groupId>
      <artifactId>tailblame-source-redis</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-yaml</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-registry-prometheus</artifactId>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>runtime</scope>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>io.tailblame</groupId>
      <artifactId>tailblame-fuzz</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.tailblame</groupId>
      <artifactId>tailblame-source-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.awaitility</groupId>
      <artifactId>awaitility</artifactId>
      <version>4.4.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.lettuce</groupId>
      <artifactId>lettuce-core</artifactId>
      <version>7.9.0.RELEASE</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <archive>
            <manifest>
              <addDefaultImplementationEntries>true</addDefaultImplementationEntries>
            </manifest>
          </archive>
        </configuration>
      </plugin>
      <!-- A JVM for each test class. When UndeployTest unloads its copy of Netty's native library,
           that library unbinds the native methods of the class path's Netty too. -->
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <reuseForks>false</reuseForks>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- These JDKs hold a closed app's classes by soft references. That is no leak, but UndeployTest
         would see one until the heap ran short. -->
    <profile>
      <id>clear-soft-references</id>
      <activation>
        <jdk>[22,)</jdk>
      </activation>
      <properties>
        <argLine>-XX:SoftRefLRUPolicyMSPerMB=0</argLine>
      </properties>
    </profile>
  </profiles>
</project>
