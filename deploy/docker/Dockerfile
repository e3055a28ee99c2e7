# The production executable, for both node types and the command line. See docs/containers.md.
# From the repository root: docker build --file deploy/docker/Dockerfile --tag nilhaven .

FROM docker.io/library/rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package nilhaven --no-default-features \
    && install -D --strip target/release/nilhaven /output/nilhaven

FROM docker.io/library/debian:bookworm-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /output/nilhaven /usr/local/bin/
COPY LICENSE /usr/share/doc/nilhaven/
# A node does not start unless a tmpfs is mounted at /run/nilhaven. It must be the host's, or the
# attestation marker ends with the container.
ENV NILHAVEN_LOG_FORMAT=json NILHAVEN_RUNTIME_DIR=/run/nilhaven/markers
USER 64740:64740
WORKDIR /node
ENTRYPOINT ["nilhaven"]
CMD ["--help"]
