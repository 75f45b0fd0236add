#!/usr/bin/env bash
# Tries PostgreSQL's settings one at a time, to find the defaults of run.sh.
export SECS=${SECS:-4}
exec "$(dirname "$0")/run.sh" \
	CLIENTS={8,16,32,64,128}' payments' \
	COMMIT_DELAY={100,500,2000}' payments' \
	POCKETS=1\ CLIENTS={16,32}' payments' \
	POCKETS=1\ CLIENTS={2,8}' hot' \
	POCKETS=128\ CLIENTS={16,32,64,128}' hot' \
	IMPORTERS={1,2}\ BATCH={1000,4096,20000}' imports' \
	IMPORTERS={1,2}\ BATCH={4096,20000}' flood' \
	IMPORTERS=1\ CLIENTS={16,64,128}' flood'
