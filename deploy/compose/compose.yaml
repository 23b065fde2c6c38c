# A host behind Caddy, which gets its certificates. The settings are in .env and host.env; see docs/procedures.md.
name: mumble
services:
  host:
    image: ${MUMBLE_IMAGE:-mumble}
    command: [host]
    env_file: host.env
    environment:
      MUMBLE_PUBLIC_URL: https://${DOMAIN:?set DOMAIN in .env}
      MUMBLE_ARCHIVE_KEY_FILE: /run/secrets/archive-key
      MUMBLE_WITNESS_DIR: /dev/shm/mumble-compose-host
      MUMBLE_TRUSTED_PROXY: ${SUBNET:-172.30.41.0/24}
    secrets: [archive-key]
    volumes:
      - host-data:/data
      # The witness must outlive the container, and not the machine's memory.
      - /dev/shm:/dev/shm
    # For Prometheus and `mumble status`. The proxy hides /metrics.
    ports: ["127.0.0.1:4100:8080"]
    ulimits: {nofile: 65536}
    stop_grace_period: 30s
    restart: always
  proxy:
    image: caddy:2
    environment:
      DOMAIN: ${DOMAIN}
    ports: ["80:80", "443:443"]
    volumes:
      - ./Caddyfile:/etc/caddy/Caddyfile:ro
      - certificates:/data
    restart: always
# Only these two containers are in this network, so the host can believe the X-Forwarded-For of its peers.
networks:
  default:
    ipam:
      config: [{subnet: "${SUBNET:-172.30.41.0/24}"}]
secrets:
  archive-key:
    file: archive-key
volumes:
  host-data:
  certificates:
