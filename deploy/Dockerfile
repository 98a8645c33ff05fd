# The `instep` command, as an image. From the checkout:  docker build -f deploy/Dockerfile -t instep .
FROM rust:1.93-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked -p instep

FROM debian:bookworm-slim
# For a bucket's certificate.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /source/target/release/instep /usr/local/bin/
RUN install -d -o 10001 -g 10001 -m 700 /var/lib/instep
USER 10001:10001
ENV INSTEP_LOG_FORMAT=json
EXPOSE 7400 7500
ENTRYPOINT ["instep"]
