# Archives for Linux and macOS, in dist/. Without a tag:  goreleaser release --snapshot --clean
version: 2
project_name: tidewater

builds:
  - main: ./cmd/tidewater
    env: [CGO_ENABLED=0]
    goos: [linux, darwin]
    goarch: [amd64, arm64]
    flags: [-trimpath, -buildvcs=true] # --version prints the commit
    ldflags: [-s -w]
    mod_timestamp: "{{ .CommitTimestamp }}"

archives:
  - files: [LICENSE, README.md, CHANGELOG.md, SECURITY.md, docs/*.md, deploy/*.*]

changelog:
  disable: true # CHANGELOG.md is written by hand

release:
  draft: true
