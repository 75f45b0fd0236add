//go:build !amd64

package tls13

func settleVectors() {}
