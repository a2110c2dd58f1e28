# Build and run a node's image as docs/operations/deploy.md describes.
FROM docker.io/library/golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags=-s -o /image/usr/local/bin/bivane ./cmd/bivane && mkdir -p /image/var/lib/bivane

FROM scratch
# An archiver verifies its object store with the public authorities.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /image/usr/ /usr/
COPY --from=build --chown=65532:65532 /image/var/ /var/
USER 65532:65532
VOLUME /var/lib/bivane
EXPOSE 7400 7401
ENTRYPOINT ["/usr/local/bin/bivane"]
CMD ["node", "--config", "/etc/bivane/node.toml"]
