# The build context is the unpacked server archive.
FROM eclipse-temurin:25-jre
RUN useradd --uid 10001 epochstream && install -d -o epochstream /var/lib/epochstream
COPY bin /opt/epochstream/bin
COPY lib /opt/epochstream/lib
COPY epochstream.jar epochstream-tools.jar epochstream-resolver.jar LICENSE /opt/epochstream/
USER 10001
ENV EPOCHSTREAM_DATA_DIR=/var/lib/epochstream
VOLUME /var/lib/epochstream
EXPOSE 4437
ENTRYPOINT ["/opt/epochstream/bin/epochstream"]
CMD ["server", "--config", "/etc/epochstream/server.toml"]
