#!/usr/bin/env bash
# Tries PostgreSQL's settings one at a time, more widely than a comparison has time for.
exec "$(dirname "$0")/run.sh" \
	CLIENTS={8,16,32,64,128}' '{payments,hot} \
	COMMIT_DELAY={100,500,2000}' payments' \
	POCKETS={1,16}' payments' \
	CLIENTS={2,8}' unsplit' \
	IMPORTERS={1,2}\ BATCH={1000,4096,20000,100000}' imports' \
	IMPORTERS={1,2}\ CLIENTS={16,64,128}' flood'
