# From the repository's root: docker build --file deploy/Dockerfile --tag rootline .
FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo build --release --locked --package rootline

FROM debian:bookworm-slim
# curl is for health checks. /data is for the stand-in store; nodes keep nothing on disk.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates curl \
    && rm -rf /var/lib/apt/lists/* \
    && install --directory --owner 65532 --group 65532 /data
COPY --from=build /src/target/release/rootline /usr/local/bin/rootline
USER 65532:65532
EXPOSE 7401
ENTRYPOINT ["rootline"]
CMD ["serve"]
