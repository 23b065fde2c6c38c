# Packs the binary of a release archive: `docker build -f deploy/Dockerfile -t mumble .` in the unpacked archive.
# The binary needs a glibc at least as new as that of the machine that built it.
FROM debian:bookworm-slim
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates && rm -rf /var/lib/apt/lists && install -d -o 10001 -m 0700 /data
COPY mumble /usr/local/bin/mumble
USER 10001
VOLUME /data
ENV MUMBLE_DATA_DIR=/data MUMBLE_LISTEN=0.0.0.0:8080
EXPOSE 8080
ENTRYPOINT ["mumble"]
