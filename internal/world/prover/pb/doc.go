// Package pb is generated from prover.proto, the schema of the prover's socket.
package pb

//go:generate go run github.com/bufbuild/buf/cmd/buf@v1.76.0 generate
