package home

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/store/archive"
)

// Config is what an operator chooses for one node. Nothing here can change
// what the ledger decides. Relative paths start at the home.
type Config struct {
	Region string         `json:"region"`
	Node   charter.NodeID `json:"node"`
	// Site is the building that the node stands in. It goes on the card.
	Site string `json:"site,omitempty"`
	// Public is where others reach this node. It goes on the card.
	Public Addresses `json:"public"`
	// Listen is where the node binds, if that differs, as behind a router.
	Listen Addresses `json:"listen,omitzero"`
	// Via maps an address in the charter to the one to dial in its place.
	Via map[string]string `json:"via,omitempty"`
	// Proxies lets other machines end members' TLS for this node.
	// Handshakes are a third of what a phone costs the nodes, though trials on one busy machine saved only 0 to 22%.
	// It is off since a proxy sees passes and can forge answers, and its link to the node is in the clear. Set it
	// when handshakes limit a region whose nodes can be given no more cores. See journal/phone-cost.md.
	Proxies Proxies `json:"proxies,omitzero"`
	// OwnHandshake answers browsers' TLS hellos with httpd/tls13 in place of crypto/tls, in about half the time.
	// It is off since no cryptographer has audited that code, which faces every stranger and holds the certificate's key.
	// Set it when handshakes limit a region whose nodes can be given no more cores. See journal/own-handshake.md.
	OwnHandshake bool `json:"own_handshake,omitempty"`

	// DataDir holds the ledger. The default is "data".
	DataDir string `json:"data_dir,omitempty"`
	// RunDir holds the mark that proves the data current after the process
	// restarts. It must never be rolled back with the data, so it belongs in
	// memory. The default is the directory that systemd or the login provides.
	RunDir string `json:"run_dir,omitempty"`
	// MarkDir is where a second device is mounted. It takes RunDir's place, so that the
	// mark outlasts the power. Every commit waits for it.
	// With it any three nodes go on after a blackout; without it they wait for all five. It is off only because no
	// device can be guessed, so set it on every real node, as the manual does. It added 1 to 1.5 ms to the median
	// payment. See journal/bugs/three-nodes-paid-nothing-after-a-blackout.md.
	MarkDir string `json:"mark_dir,omitempty"`
	// GenerationFile holds a virtual machine's generation id. A mark proves nothing once that has changed.
	// Without it a virtual machine's mark proves nothing after a boot, so a blackout needs all five nodes. It is off since
	// no file can be guessed. Set it wherever the hypervisor shows one. It was tested only with a file in the hypervisor's
	// place. See journal/bugs/a-machine-booted-from-a-snapshot-was-believed.md.
	GenerationFile string `json:"generation_file,omitempty"`

	// LinkBitsPerSecond caps the region's terminal, each way. Zero is no cap.
	// Capped at its real rate, a clean link of 2 Mbit/s was 90 to 92% full, against 82 to 83% with no cap. It is off
	// since only the operator knows that rate. Set it on all five wherever the link is a satellite's. See
	// journal/couriers.md.
	LinkBitsPerSecond int64 `json:"link_bits_per_second,omitempty"`
	// RelayQuotaMiB bounds the cargo kept for each other region. Zero is the
	// default, and -1 relays nothing.
	RelayQuotaMiB int64 `json:"relay_quota_mib,omitempty"`
	// RelayAfterSeconds is how long a region must be out of reach before its
	// cargo goes by relay. Zero is the default.
	RelayAfterSeconds int64 `json:"relay_after_seconds,omitempty"`
	// RelayThrough names a well-connected region that is handed the cargo for all others while it answers.
	// It spares a thin terminal a call to each payee's region. It is off since that region then sees who
	// trades with whom. Set it on all five where a thin terminal trades widely. See journal/links-on-demand.md.
	RelayThrough string `json:"relay_through,omitempty"`
	// MemoryMiB is the memory that the node may plan on. Zero is the default.
	MemoryMiB int64 `json:"memory_mib,omitempty"`
	// LogKiB is how much of the Raft log is kept for nodes that fall behind. One
	// that has missed more is sent a snapshot. Zero is the default.
	LogKiB uint32 `json:"log_kib,omitempty"`
	// VolumeKiB is how long a volume of history grows before it is closed. Zero is the default.
	VolumeKiB uint32 `json:"volume_kib,omitempty"`
	// Archive lets old volumes of history leave the data disk, once they have three copies on other devices.
	// The disk then holds only the hot state and the newest volumes. It is off since no device can be guessed, and old
	// history is then only as available as they are. Set it on all five when the disks fill. See journal/archive.md.
	Archive archive.Settings `json:"archive,omitzero"`
	// DiskFloorMiB is the free room below which the data disk counts as full. Zero is the default.
	DiskFloorMiB uint64 `json:"disk_floor_mib,omitempty"`
	// BudgetMiB is what one key may write at once. Zero is the default.
	BudgetMiB uint64 `json:"budget_mib,omitempty"`
	// Small shrinks every cache, so that many nodes fit on one machine.
	// The store's cache is then 12 MiB and not 256. What that saves in all, and costs in speed, was not measured. It
	// is off since a real node has its machine to itself: set it for a demo or a test. No journal entry weighs it; the store is described in journal/storage.md.
	Small bool `json:"small,omitempty"`
	// Rehearsal lets an operator skew the node's clock, and keep its mark and archive anywhere, so that a drill can play those
	// faults on one machine. There is no gain to measure. It is off since a mark on the data's own disk proves
	// nothing, and payments could then be lost. Set it only for drills and the demo, and never on a node that holds
	// money. See journal/bugs/mark-on-the-datas-own-disk.md.
	Rehearsal bool `json:"rehearsal,omitempty"`
	// ClockSkewMs is how wrong a rehearsing node's clock is when it starts.
	// Like Rehearsal, which it needs, it is only for drills of wrong clocks, and has no gain to measure. See
	// journal/time.md.
	ClockSkewMs int64 `json:"clock_skew_ms,omitempty"`
}

// Addresses are a node's three host:port pairs.
type Addresses struct {
	API  string `json:"api,omitempty"`
	Peer string `json:"peer,omitempty"`
	Link string `json:"link,omitempty"`
}

// Proxies says where a node listens for proxies, and which it believes about their clients.
type Proxies struct {
	Listen string       `json:"listen"`
	From   []netip.Addr `json:"from"`
}

func (p Proxies) check() error {
	if (p.Listen == "") != (len(p.From) == 0) {
		return errors.New(`"proxies" needs both "listen" and "from"`)
	}
	if slices.ContainsFunc(p.From, func(a netip.Addr) bool { return !a.IsValid() || a.IsUnspecified() || a.Is4In6() }) {
		return errors.New(`each of the proxies' "from" must be one machine's address, such as 10.1.0.21`)
	}
	return nil
}

// Listen returns the addresses to bind.
func (h *Home) Listen() Addresses {
	listen, public := h.Config.Listen, h.Config.Public
	return Addresses{cmp.Or(listen.API, public.API), cmp.Or(listen.Peer, public.Peer), cmp.Or(listen.Link, public.Link)}
}

// DataDir returns the ledger's directory.
func (h *Home) DataDir() string { return h.path(cmp.Or(h.Config.DataDir, "data")) }

// RunDir returns the place in memory for the node's mark, if there is one.
func (h *Home) RunDir(network charter.NetworkID) string {
	name := fmt.Sprintf("%s-%s-%d", network, h.Config.Region, h.Config.Node)
	switch service, login := os.Getenv("RUNTIME_DIRECTORY"), os.Getenv("XDG_RUNTIME_DIR"); {
	case h.Config.RunDir != "":
		return h.path(h.Config.RunDir)
	case service != "":
		return filepath.Join(service, name)
	case login != "":
		return filepath.Join(login, "islandline", name)
	}
	return ""
}

// MarkDir returns where the second device is mounted, if there is one.
func (h *Home) MarkDir() string {
	if h.Config.MarkDir == "" {
		return ""
	}
	return h.path(h.Config.MarkDir)
}

// CourierDir holds cargo kept for other regions, all of which can be sent again.
func (h *Home) CourierDir() string { return h.path("courier") }

// LanguageDir holds the cooperative's own catalogues.
func (h *Home) LanguageDir() string { return h.path("languages") }

// BootID changes each time that Linux starts.
const BootID = "/proc/sys/kernel/random/boot_id"

// generationFile holds an id that changes whenever the machine may have been put back. Where no hypervisor tells, that is at every boot.
func (h *Home) generationFile(isVirtual bool) string {
	switch {
	case h.Config.GenerationFile != "":
		return h.path(h.Config.GenerationFile)
	case isVirtual && h.Config.MarkDir != "":
		return BootID
	}
	return ""
}

func (h *Home) archive() archive.Settings {
	settings := archive.Settings{Keep: h.Config.Archive.Keep}
	for _, dir := range h.Config.Archive.Dirs {
		settings.Dirs = append(settings.Dirs, h.path(dir))
	}
	return settings
}
