# This image has never been built or run: see "What is untested" in docs/promises.md.
#
#   docker build -t roomstate .
#   docker run -e ROOMSTATE_NAME=example.org -e ROOMSTATE_API_TOKEN=… -v roomstate-data:/data -v roomstate-key:/key \
#       -p 8448:8448 -p 8448:8448/udp -p 127.0.0.1:8228:8228 roomstate

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
RUN cargo build --release --locked -p roomstate-cli

FROM debian:bookworm-slim
RUN useradd --system --uid 991 roomstate && install -d -o roomstate -m 700 /data /key
COPY --from=build /source/target/release/roomstate /usr/local/bin/
USER 991
# A container's loopback is out of reach, so the local API is not on it, and needs a token.
ENV ROOMSTATE_DATA=/data \
    ROOMSTATE_SIGNING_KEY=/key/signing.key \
    ROOMSTATE_API_LISTEN=0.0.0.0:8228
VOLUME ["/data", "/key"]
EXPOSE 8448/tcp 8448/udp 8228/tcp
ENTRYPOINT ["roomstate"]
CMD ["serve"]
