# Tables from an array of runs. A run that broke a promise gives no figures.

def short: if . >= 1e9 then "never" elif . >= 100 then round else . * 10 | round / 10 end | tostring;

def aligned:
	(transpose | map(map(length) | max)) as $widths
	| .[] | [., $widths] | transpose | map(.[0] + " " * (.[1] + 2 - (.[0] | length))) | add | sub(" +$"; "");

# The median, and in brackets the worst. Of an even number it takes the worse middle.
def cell($key):
	map(.[$key] | numbers) | sort | if $key | endswith("_per_s") then reverse else . end
	| if length == 0 then "" elif length == 1 then first | short
	  else "\(.[length / 2 | floor] | short) (\(last | short))" end;

def with_imports: if .drain_s then .imports_per_s = (.credited + .refused) / .drain_s else . end;
def counts: .promises_ok and .held != false;
def runs($name): map(select(.name == $name) | with_imports);

# The fastest setting for each kind of run, among those that keep p99 under 300 ms
# if any does. A failure is never passed over.
def best: group_by(.name)[] | max_by([(.promises_ok | not), .p99_ms < 300, .imports_per_s // .payments_per_s]);

def row:
	length as $all | first.name as $name | map(select(counts)) as $good
	| [$name, "\($good | length)/\($all)"] + [$good
		| cell("payments_per_s", "p50_ms", "p99_ms", "worst_window_p99_ms", "peak_rss_mib"),
		([("imports_per_s", "drain_s", "burst_s", "kill_gap_ms", "pause_gap_ms", "deaf_gap_ms", "disk_bytes_per_payment") as $key
			| cell($key) | select(. != "") | "\($key) \(.)"] + (map(.run // "" | select(contains("=")) | sub(" [a-z]+$"; "")) | unique) | join(", "))];

def figures:
	"\(map(.cores) | max) cores, fsync \(map(.fsync_ms) | max) ms, commit \(map(.commit) | max); median (worst)",
	([["", "good", "payments/s", "p50 ms", "p99 ms", "window", "MiB", ""]]
		+ [(reduce .[].name as $name ([]; . - [$name] + [$name]))[] as $name | runs($name) | row] | aligned);

def ratio($title; $ours; $theirs; $key):
	[$title] + ([runs($ours), runs($theirs)] | transpose
		| map(if all(counts) and last[$key] > 0 then first[$key] / last[$key] | short + "x" else "failed" end));

def ratios:
	"Islandline over PostgreSQL, round by round",
	([
		ratio("payments"; "peak"; "postgres payments"; "payments_per_s"),
		ratio("hot account, theirs split"; "peak --hot"; "postgres hot"; "payments_per_s"),
		ratio("hot account, theirs one row"; "peak --hot"; "postgres unsplit"; "payments_per_s"),
		ratio("imports beside payments"; "flood"; "postgres flood"; "imports_per_s"),
		ratio("the same, over their imports alone"; "flood"; "postgres imports"; "imports_per_s")
	] | aligned);
