package api

import (
	"context"
	"io"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/httpd/door"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/ingress"
	"kestrelsound.coop/islandline/internal/node/repair"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/sys/timing"
	"kestrelsound.coop/islandline/order"
)

// A Node is all that the API can ask of a [node.Node], which documents each method.
// The API can read the ledger, but can change it only by way of the log.
type Node interface {
	identity
	reader
	submitter
	certifier
	backupSource
	monitor
	controls
}

// identity says which node this is, and what time it has.
type identity interface {
	ID() charter.NodeID
	Region() charter.RegionID
	Charter() *charter.Charter
	Keys() *charter.NodeKeys
	Suspended() []charter.Key
	Generation() uint32
	Level() charter.Level
	MaxLevel() charter.Level
	Now() charter.Time
	Era() order.Era
	EraEnded(*order.Order) bool
	Elapsed() int64
}

// A reader shows what this node has applied. A read is linearizable if it follows CatchUp.
type reader interface {
	CatchUp(ctx context.Context) error
	CurrentWithin(age time.Duration) bool
	Standing() node.Standing
	AwaitSecond(ctx context.Context, since node.Standing) bool
	Unseconded() bool
	View(read func(*store.View) error) error
	ViewAccount(account charter.AccountID, read func(*store.View) error) error
	ViewStale(read func(ledger.View) error) error
	Watch(account charter.AccountID, key charter.Key, read func(*store.View) error) (*store.Watch, error)
	FindPayee(account charter.AccountID, asker charter.Key) (replica.Payee, error)
	Names() *ledger.Names
}

// A submitter puts orders and cargo to the log.
type submitter interface {
	Submit(ctx context.Context, orders ...*order.Signed) []replica.Answer
	SubmitEach(ctx context.Context, orders []*order.Signed, deliver ingress.Delivery)
	Import(ctx context.Context, raw []byte) (ledger.Counts, error)
	Notice(ctx context.Context, raw []byte) error
}

// A certifier gives out what the region's nodes have signed.
type certifier interface {
	Certify(ctx context.Context, streams ...certificate.Stream) ([]certificate.SignedCheckpoint, error)
	Cut(under certificate.SignedCheckpoint, want certificate.Interval) (raw []byte, end uint64, err error)
	Confirm(ctx context.Context, page ledger.Page) (sealed []byte, err error)
	FullStatement(ctx context.Context) ([]byte, error)
	Activation() (charter.Activation, error)
}

// A backupSource serves backups and the follower, and takes lost history back from them.
type backupSource interface {
	Backup(ctx context.Context, to io.Writer) error
	BackupIncrement(ctx context.Context, to io.Writer, held store.Held) error
	NoteBackup(ctx context.Context) error
	BackupStatus() *client.BackupStatus
	AllowFollower(ctx context.Context, grant client.FollowerGrant) error
	ExchangeGrant(ctx context.Context, key charter.Key, sealed []byte) ([]byte, error)
	HeedStranger(ctx context.Context, asked backup.Request) error
	FollowerIsMissed() bool
	FollowerKey() charter.Key
	IsFollower(key charter.Key) bool
	FeedBase(ctx context.Context, to io.Writer, asked backup.Request) error
	FeedLog(ctx context.Context, to io.Writer, asked backup.Request) error
	ConfirmCopied(ctx context.Context, signed *order.Signed, receipt ledger.Receipt) error
	AwaitCopied(ctx context.Context) (client.Copied, error)
	Contradict(ctx context.Context, entry consensus.Cursor) error
	ClosedVolumes() uint64
	ReceiveVolume(number uint64, from io.Reader) error
}

// A monitor reports the node's health.
type monitor interface {
	Status() node.Status
	// LookAtArchive brings what Status says of the archive up to date. It may take seconds.
	LookAtArchive()
	Consensus() consensus.Status
	Counts() node.Counts
	Timing() *timing.Meter
	Copying() *repair.Progress
	FenceStatus() *client.Fence
	Clock() charter.Time
	Disputed() bool
	Lagging() bool
	Absent() door.Nodes
	AbsentIDs() string
	IsLearner() bool
}

// controls are the commands that need an operator's key.
type controls interface {
	HandOver(ctx context.Context) error
	SetPaused(ctx context.Context, by charter.Key, paused bool, peers ...charter.RegionID) error
	Activate(ctx context.Context) error
	Reopen(ctx context.Context) error
	SwapIn(ctx context.Context, dead, spare charter.NodeID) error
	ConfirmTime(ctx context.Context, date charter.Time) error
	AcceptContradiction(ctx context.Context) error
	Recopy(from charter.NodeID) ([]consensus.NodeID, error)
	Vouch() error
	WitnessErased()
	Excuse(id charter.NodeID) error
	Dismiss(id charter.NodeID) error
	SkewClock(by time.Duration)
}
