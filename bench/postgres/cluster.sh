# Starts a primary and four standbys on loopback, and removes them on exit.
# As in a drill, each has two of the first ten cores allowed, and the load the rest.

: "${PORT:=15430}" # The primary's. The standbys take the next four.
export PGHOST=127.0.0.1 PGPORT=$PORT PGUSER=postgres PGDATABASE=postgres

mapfile -t cores < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r from to; do seq "$from" "${to:-$from}"; done)

# on_cores FIRST COUNT COMMAND...: with fewer than twelve cores, nothing is pinned.
on_cores() {
	local chosen=${cores[*]:$1:$2}
	((${#cores[@]} >= 12)) || chosen=${cores[*]}
	taskset -c "${chosen// /,}" "${@:3}"
}

# on_node N PROGRAM ARGS...: PostgreSQL refuses to run as root.
on_node() {
	local as=()
	((EUID != 0)) || as=(runuser -u postgres --)
	(cd "$data" && on_cores $((2 * $1)) 2 "${as[@]}" "$PGBIN/$2" "${@:3}")
}

as_client() { on_cores 10 ${#cores[@]} "$PGBIN/$1" "${@:2}"; }
sql() { as_client psql -XqAt -v ON_ERROR_STOP=1 "$@"; }

start_node() {
	on_node "$1" pg_ctl start -sw -D "n$1" -l "n$1.log" -o "-p $((PORT + $1)) -c cluster_name=n$1" ||
		{ tail "$data/n$1.log" >&2 && false; }
}

start_cluster() {
	data=$(mktemp -d -t postgres-XXXXXX)
	trap stop_cluster EXIT
	((EUID != 0)) || chown postgres "$data"
	on_node 0 initdb -D n0 -U postgres -A trust --locale=C --no-sync >/dev/null
	cat postgresql.conf >>"$data/n0/postgresql.conf"
	start_node 0
	for n in 1 2 3 4; do
		on_node $n pg_basebackup -D n$n -R -C -S n$n -c fast --no-sync
		start_node $n
	done
	until [[ $(sql -c "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'") == 4 ]]; do sleep 0.1; done
}

stop_cluster() {
	for n in 0 1 2 3 4; do
		[[ ! -f $data/n$n/postmaster.pid ]] || on_node $n pg_ctl stop -sw -D n$n -m immediate || true
	done
	rm -rf "$data"
}

# catch_up waits for every standby, so that no run pays for the one before.
catch_up() {
	local lsn
	lsn=$(sql -c 'SELECT pg_current_wal_flush_lsn()')
	for n in 1 2 3 4; do
		until [[ $(sql -p $((PORT + n)) -c "SELECT pg_last_wal_replay_lsn() >= '$lsn'") == t ]]; do sleep 0.1; done
	done
}
