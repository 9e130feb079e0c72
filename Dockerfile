# docker build -t tidewater .
# A node takes its settings from TIDEWATER_* variables: see docs/operations.md.
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /out/tidewater ./cmd/tidewater

FROM alpine:3
# A new volume takes its owner from the folder that it is mounted on.
RUN adduser -D -H -u 7400 tidewater && mkdir -p /data /etc/tidewater && chown tidewater /data /etc/tidewater
COPY --from=build /out/tidewater /usr/local/bin/
USER tidewater
WORKDIR /data
ENV TIDEWATER_GENESIS=/etc/tidewater/genesis.json \
    TIDEWATER_KEY=/etc/tidewater/node.key \
    TIDEWATER_DIR=/data/node \
    TIDEWATER_API=0.0.0.0:7400 \
    TIDEWATER_LISTEN=0.0.0.0:7700
EXPOSE 7400 7700
ENTRYPOINT ["tidewater"]
