#!/usr/bin/env bash
# Prints the µs of processor that nginx and a node's server each spend on a phone's connection
# of two requests, in turn on one core. nginx needs OpenSSL 3.5 or later, for X25519MLKEM768.
#
#   PROGRAM=/usr/sbin/nginx CORE=2 CLIENT_CORES=4-7 ROUNDS=3 bench/nginx.sh
set -euo pipefail
: "${PROGRAM:=nginx}" "${CORE:=2}" "${CLIENT_CORES:=4-7}" "${ROUNDS:=3}" "${PORT:=12443}"
connections=3000

cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'kill ${nginx:-} 2>/dev/null || true; rm -r "$work"' EXIT
go test -c -o "$work/httpd" ./internal/httpd
cd "$work"

# The benchmark starts its clients by its own name, which therefore moves them to their cores.
printf '#!/bin/sh\nexec taskset -c %s %s\n' "$CLIENT_CORES" "$work/httpd" >clients
chmod +x clients

openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key -out certificate -subj /CN=bench 2>/dev/null
cat >nginx.conf <<CONF
user $(id -un) $(id -gn); daemon off; master_process off; pid $work/pid;
events { worker_connections 8192; }
http {
	access_log off;
	$(printf "%s_temp_path $work; " client_body proxy fastcgi uwsgi scgi)
	server {
		listen 127.0.0.1:$PORT ssl deferred;
		ssl_certificate $work/certificate; ssl_certificate_key $work/key;
		ssl_protocols TLSv1.3; ssl_ecdh_curve X25519MLKEM768; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
		ssl_session_tickets off; ssl_session_cache off;
		location / { return 200 "$(printf '%0120d' 0)"; }
	}
}
CONF
taskset -c "$CORE" "$PROGRAM" -e "$work/errors" -c "$work/nginx.conf" &
nginx=$!
until [[ -s pid ]]; do kill -0 $nginx; sleep 0.1; done

nginx_ns() { cut -d ' ' -f 1 "/proc/$nginx/schedstat"; }

for _ in $(seq "$ROUNDS"); do
	before=$(nginx_ns)
	HTTPD_CROWD="127.0.0.1:$PORT phones $connections" ./clients
	theirs=$((($(nginx_ns) - before) / connections / 1000))
	ours=$(taskset -c "$CORE" bash -c 'exec -a "$0" ./httpd "$@"' "$work/clients" \
		-test.run '^$' -test.bench ConnectionOf/batcher -test.benchtime ${connections}x | grep -o '[0-9.]* cpu')
	echo "nginx $theirs, islandline ${ours% cpu}"
done
