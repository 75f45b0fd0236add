# TLS gathered a quarter of a megabyte for a stranger after the handshake

- Kind: security
- State: fixed
- Test: `httpd.TestALongHandshakeMessageAfterTheHandshakeEndsTheConnection`

## How it showed

By reading `crypto/tls` for what a connection can hold. A client that began a certificate of 256 KiB after the handshake, and never finished it, was waited for.
On 16,384 connections that is 4 GiB.

## What caused it

TLS gathers a whole message before it asks whether one is due. Our limit on a handshake's bytes ended at the server's signature.

## How it was fixed

A connection ends if TLS asks for more after it has read over 18 KiB, which is more than one record, without giving out any data.

## What it cost

Nothing.
