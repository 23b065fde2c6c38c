FROM golang:1.26-bookworm AS build
WORKDIR /src
COPY . .
ARG VERSION
RUN go build -trimpath -ldflags="-X mumble.social/mumble/internal/platform/daemon.version=$VERSION" -o /mumble ./cmd/mumble

FROM debian:bookworm-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /mumble /usr/local/bin/mumble
RUN install -d -o 10001 -m 0700 /data
USER 10001
VOLUME /data
ENV MUMBLE_DATA_DIR=/data MUMBLE_LISTEN=0.0.0.0:8080
EXPOSE 8080
ENTRYPOINT ["mumble"]
