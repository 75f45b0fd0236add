// Package alarm says how urgent each alarm is, and what its operator does first.
// docs/operate.md has a row for each code, which leads to the rest.
package alarm

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// These are raised by whoever asks a region's nodes, since no node can say them of itself.
const (
	NodeDown     = "node_down"
	NodeWaiting  = "node_waiting"
	RegionAtRisk = "region_at_risk"
	RegionDown   = "region_down"
	RegionSilent = "region_silent"
)

// OfOutage returns the alarm of a region that has too few nodes ready. Unanswered is set if a node that is out does not even answer.
func OfOutage(ready int, unanswered bool) string {
	switch {
	case ready < charter.Majority:
		return RegionDown
	case ready == charter.Majority:
		return RegionAtRisk
	case unanswered:
		return NodeDown
	}
	return NodeWaiting
}

type advice struct {
	urgency client.Urgency
	next    string
}

const (
	now   = client.Now
	today = client.Today
	soon  = client.Soon
)

var advised = map[string]advice{
	NodeDown:     {today, "Check its power and network, and read `journalctl -u islandline` there. If it is dead, swap in a spare, or replace it."},
	NodeWaiting:  {today, "See what it waits for. If it is catching up, leave it, and stop no other node."},
	RegionAtRisk: {now, "Bring another node back, and stop none: one more failure stops payments."},
	RegionDown:   {now, "Start every node that you can, and see what each waits for. Keep every disk as it is."},
	RegionSilent: {today, "Unless its boat is not yet due, ask its operator by radio or phone. Nothing is known of its health meanwhile."},

	"follower_awaited":    {now, "Start the backup follower, and read `journalctl -u islandline-follower` on its machine. If it is lost, run `islandline backup allow --none`."},
	"backup_contradicted": {now, "Keep every disk as it is. Run `islandline backup verify` on both of the follower's histories, and tell the trustees."},
	"charter_forked":      {now, "Fetch the rival amendment with `islandline evidence DIR`, and tell the trustees."},
	"disk_full":           {now, "Make room on the disk, or move to a larger one. Never delete anything in data/log or data/store."},
	"fenced":              {now, "If the region was restored on other machines, switch these off. Otherwise go on with `islandline recover`."},
	"ledger_disputed":     {now, "Halt any upgrade, and see what the node waits for. Keep its disk."},
	"on_hold":             {now, "If nobody has restored the region on other machines, run `islandline reopen`."},
	"replicas_differ":     {now, "Halt any upgrade, and run `islandline audit --deep`. A node that is outvoted stops by itself."},
	"restored_apart":      {now, "Give all five the same backup, charter and --without, and restore or found them again."},
	"stream_halted":       {now, "Fetch the signed pieces with `islandline evidence DIR`, and tell the trustees."},
	"suspension_asked":    {now, "If that key may be stolen, have another registrar or treasurer run `islandline officer suspend`. If not, ask whether the asker's is."},
	"swap_forked":         {now, "Tell the trustees, who must restart that region's streams. Keep its disks as they are."},
	"swap_unsigned":       {now, "Start any node that is down. If too few are left, have the trustees name the region's present nodes."},
	"two_histories":       {now, "Keep every disk as it is. Stop the nodes that wait, run `islandline backup salvage` on each, and tell the trustees."},
	"certificate_expired": {now, "Have the secretary certify its card, install that with `islandline init join`, and restart it."},

	"archive_failed":         {today, "Keep every drive until this ends. If a device is named, make room on it, or replace it."},
	"backup_follower_behind": {today, "Read `journalctl -u islandline-follower` on the follower's machine."},
	"backup_overdue":         {today, "Run `islandline backup make` now, and then read `journalctl -u islandline-backup`."},
	"cap_reached":            {today, "After a restore, book the corrections first. Run `islandline audit`. If the source's books are sound, have the trustees renew the cap."},
	"clock_wrong":            {today, "Set the clock of the node that is named."},
	"exports_held":           {today, "Run `islandline audit`, and ask the trustees to renew the cap. Payers may cancel meanwhile."},
	"follower_copy_damaged":  {today, "Make a backup now. Then read `journalctl -u islandline-follower` on the follower's machine, and check its drive."},
	"history_needed":         {today, "Start any node that is down, connect the archive, or run `islandline backup refill` from a backup. Refund nothing by hand."},
	"key_missing":            {today, "Restart the node. If the alarm stays, rotate its keys again."},
	"ledger_replaced":        {today, "Give the kept ledger to the trustees, and test the machine's memory."},
	"mark_unusable":          {today, "Mount or replace the second device, and restart the node while three others run."},
	"meaningless_entry":      {today, "Keep the nodes' logs, run `islandline audit --deep`, and report it with `islandline doctor --bundle`."},
	"no_follower":            {today, "Start the backup follower. If it is lost, or there is none, set one up and run `islandline backup allow` with its key."},
	"officer_suspended":      {today, "Tell the trustees, who replace the key by an amendment, or run `islandline officer reinstate`."},
	"other_lineage":          {today, "Find the region's lineage with `islandline backup verify`, and switch off the machines of any other."},
	"over_budget":            {today, "Ask its owner. A registrar can raise the budget of true trade, or freeze the account."},
	"store_damaged":          {today, "Check the disk, and start any node that is down. Do not empty this one."},
	"store_failed":           {today, "Check the disk, and read `journalctl -u islandline` there."},
	"store_set_aside":        {today, "Check the disk. Keep what was set aside until the node is whole."},
	"time_jumped":            {today, "If the time is wrong, set the nodes' clocks. If it is right, run `islandline confirm-time`."},
	"unreconciled":           {today, "Go on with `islandline recover`, or with `islandline corrections` after a fork. If a region never answers, the trustees can approve `islandline reconcile --reconciled`."},

	"archive_out_of_reach":    {soon, "Mount the directory that is named. No restart is needed."},
	"cap_near":                {soon, "Run `islandline audit`, and ask the trustees to renew the cap."},
	"certificate_expiring":    {soon, "Ask the secretary for the renewed roll, and run `islandline renew` on it."},
	"disk_filling":            {soon, "Order larger disks for all five. `islandline status --writers` shows who writes most."},
	"follower_keys_inherited": {soon, "Run `islandline backup allow`, and then `backup verify` on the follower's newest history."},
	"follower_not_in_charter": {soon, "If that is your follower's key, put its follower.pub in the roll, and have the region amended. If not, run `islandline backup allow`."},
	"no_backup":               {soon, "Set up the backup follower and the nightly backup."},
	"no_bbr":                  {soon, "Run `modprobe tcp_bbr` there, and add it to /etc/modules."},
	"no_cap":                  {soon, "Have the trustees switch the network, or cap each pair of regions."},
	"no_mark_device":          {soon, "Mount a small SSD at /mnt/islandline-mark, set mark_dir in config.json, and restart the node."},
	"versions_differ":         {soon, "Finish the upgrade, or put the old program back. `islandline upgrade` says how far it has got."},
}

// Known reports whether a code has advice of its own.
func Known(code string) bool { return advised[code] != advice{} }

// Advise gives an alarm its urgency and next step. One that is newer than this program keeps what its node gave it.
func Advise(raised client.Alarm) client.Alarm {
	if Known(raised.Code) {
		raised.Urgency, raised.Next = advised[raised.Code].urgency, advised[raised.Code].next
	} else if raised.Next == "" {
		raised.Urgency, raised.Next = today, "Look its code up in docs/operate.md."
	}
	return raised
}

// AdviseAll is Advise for each of some alarms, in place.
func AdviseAll(alarms []client.Alarm) {
	for i := range alarms {
		alarms[i] = Advise(alarms[i])
	}
}
