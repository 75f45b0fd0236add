// Package cli is the islandline command: one file for each of its commands.
//
// A command is a struct that kong fills from the arguments, with a method
// Run(*session). It prints through session.report, so that --json works
// everywhere, and returns errors that say what became of the money.
// What commands share, such as choosing a key and sending an order, is in the packages under office.
package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/order"
)

const description = `A payment ledger for regions that are often cut off from each other.
Start with "islandline demo".

Exit status: 0 done; 1 failed, or a check found something wrong; 2 bad
arguments; 3 refused, which is final; 4 busy, and nothing happened; 5 unknown,
so send the same order again; 6 not accepted now, and nothing happened.`

type options struct {
	Dir     string        `env:"ISLANDLINE_DIR" placeholder:"DIR" help:"Where your charter and keys are. Default: ./islandline-demo if it exists, else your config directory."`
	As      string        `env:"ISLANDLINE_AS" placeholder:"KEY" help:"The key to act with, by name or path, if more than one would do."`
	Region  string        `env:"ISLANDLINE_REGION" placeholder:"NAME" help:"The region to act in: an officer's, or that of your travel purse."`
	Account string        `env:"ISLANDLINE_ACCOUNT" placeholder:"ADDRESS" help:"The account to use, or \"treasury\", if the key may use more than one."`
	Era     order.Era     `placeholder:"N" help:"The region's era, for a draft that is made out of its reach."`
	JSON    bool          `help:"Print JSON."`
	Timeout time.Duration `default:"30s" help:"How long to keep trying for an answer."`

	PassphraseFile string `env:"ISLANDLINE_PASSPHRASE_FILE" placeholder:"FILE" help:"Take the key's passphrase from this file, and do not ask."`
}

func (o options) ofOffice(command *kong.Context) office.Options {
	return office.Options{
		Dir: o.Dir, As: o.As, Region: o.Region, Account: o.Account, Era: o.Era,
		Timeout: o.Timeout, PassphraseFile: o.PassphraseFile, Given: givenIn(command),
	}
}

type commands struct {
	Options options     `embed:""`
	Version versionFlag `help:"Print the version, and the highest level that it knows."`

	Demo demoCommand `cmd:"" help:"Run a small network on this machine."`

	Pay       payCommand       `cmd:"" group:"Members" help:"Pay an address in any region."`
	Balance   balanceCommand   `cmd:"" group:"Members" help:"Show the balance, and what is on its way elsewhere."`
	History   historyCommand   `cmd:"" group:"Members" help:"Show the account's history, or follow it."`
	Statement statementCommand `cmd:"" group:"Members" help:"Write a statement as CSV, an hledger journal or camt.053."`
	Pending   pendingCommand   `cmd:"" group:"Members" help:"List the payments still on their way to other regions."`
	Export    exportCommand    `cmd:"" group:"Members" help:"Follow one such payment, or fetch its proof."`
	Cancel    cancelCommand    `cmd:"" group:"Members" help:"Ask its destination to refuse it."`
	Refund    refundCommand    `cmd:"" group:"Members" help:"Return all or part of a payment received."`
	Mistake   mistakeCommand   `cmd:"" group:"Members" help:"Ask for a mistaken payment back, or return one."`
	Payroll   payrollCommand   `cmd:"" group:"Members" help:"Pay the rows of a spreadsheet, in any regions, each once."`
	Mandate   mandateCommand   `cmd:"" group:"Members" help:"Let a payee collect rent, dues or fees from your account, or end that."`
	Collect   collectCommand   `cmd:"" group:"Members" help:"Collect the rows of a spreadsheet under their mandates, each once in a period."`
	Limit     limitCommand     `cmd:"" group:"Members" help:"Set the most that may leave your account in a day."`
	Purse     purseCommand     `cmd:"" group:"Members" help:"Keep money in another region, to spend there during a split."`
	Standing  standingCommand  `cmd:"" group:"Members" help:"Let another region top up your purse or its treasury."`
	Resend    resendCommand    `cmd:"" group:"Members" help:"Send again each order that got no answer."`
	Receipt   receiptCommand   `cmd:"" group:"Members" help:"Ask what became of an order."`
	Enrol     enrolCommand     `cmd:"" group:"Members" help:"Open your account with a registrar's invitation."`
	Claim     claimCommand     `cmd:"" group:"Members" help:"Sign for your account with its letter's secret, for a registrar to accept."`
	Key       keyCommand       `cmd:"" group:"Members" help:"Make keys, and say which may use your account."`

	Request  requestCommand  `cmd:"" group:"Shops" help:"Ask for a payment, by a link and a short code."`
	Webhooks webhooksCommand `cmd:"" group:"Shops" help:"Send each line of the account's history to your own software."`

	Approval approvalCommand `cmd:"" group:"Treasurers and registrars" help:"Approve or decline spending that takes two officers."`
	Officer  officerCommand  `cmd:"" group:"Treasurers and registrars" help:"Suspend an officer whose key may be stolen, with no trustee."`
	Members  membersCommand  `cmd:"" group:"Treasurers and registrars" help:"Bring in the old system's members and balances from a spreadsheet."`

	Account accountCommand `cmd:"" group:"Registrars" help:"Open, recover, freeze and close accounts."`

	Issue       issueCommand       `cmd:"" group:"Trustees" help:"Draft an order that creates supply."`
	Cap         capCommand         `cmd:"" group:"Trustees" help:"Draft an order that bounds the inflow from a region."`
	Corrections correctionsCommand `cmd:"" group:"Trustees" help:"Work out what a restored or forked region has forgotten, and draft the corrections."`
	Reconcile   reconcileCommand   `cmd:"" group:"Trustees" help:"Draft an order that books a loss, and reopens a restored region."`
	Amend       amendCommand       `cmd:"" group:"Trustees" help:"Draft an amendment: a new node, key, officer or region."`
	Sign        signCommand        `cmd:"" group:"Trustees" help:"Read a draft and add your signature, offline."`
	Submit      submitCommand      `cmd:"" group:"Trustees" help:"Hand in a signed order, amendment, certificate or refusal."`

	Init     initCommand          `cmd:"" group:"Operators" help:"Found a network, or prepare a node for one."`
	Node     nodeCommand          `cmd:"" group:"Operators" help:"Run a node."`
	Backup   backupCommand        `cmd:"" group:"Operators" help:"Make, verify and restore backups."`
	Archive  archiveCommand       `cmd:"" group:"Operators" help:"Prepare and check the drives to which old history leaves the nodes."`
	Recover  recoverRegionCommand `cmd:"" group:"Operators" help:"Lead a lost region from empty machines to members paying, or rehearse that."`
	Status   statusCommand        `cmd:"" group:"Operators" help:"See at a glance whether a region is healthy."`
	Doctor   doctorCommand        `cmd:"" group:"Operators" help:"Check this machine, and write a bundle for support."`
	Upgrade  upgradeCommand       `cmd:"" group:"Operators" help:"See how far an upgrade has got, and take its next step."`
	Migrate  migrateCommand       `cmd:"" passthrough:"" group:"Operators" help:"Carry a whole network over from a release whose store this program cannot read."`
	Courier  courierCommand       `cmd:"" group:"Operators" help:"Load, unload and inspect the drives that boats carry."`
	Links    linksCommand         `cmd:"" group:"Operators" help:"Pause and resume the links to other regions."`
	USSD     ussdCommand          `cmd:"" name:"ussd" group:"Operators" help:"Run the gateway for plain phones, and register them."`
	Report   reportCommand        `cmd:"" group:"Operators" help:"Close a month: balances, trade and postings, for a region or the network."`
	Language languageCommand      `cmd:"" group:"Operators" help:"Translate the wallet, the till and plain phones."`
	Evidence evidenceCommand      `cmd:"" group:"Operators" help:"Fetch the signed evidence against each halted stream."`
	Confirm  confirmCommand       `cmd:"" group:"Operators" help:"Fetch the signed record of the trade with a restored or forked region."`
	Rotate   rotateCommand        `cmd:"" group:"Operators" help:"Make a node's next keys."`
	Vouch    vouchCommand         `cmd:"" group:"Operators" help:"Tell a waiting node that its disk is current."`
	Recopy   recopyCommand        `cmd:"" group:"Operators" help:"Replace the ledger of a node that differs from the others."`
	Excuse   excuseCommand        `cmd:"" group:"Operators" help:"Restart a region without a fifth node that is dead."`
	Swap     swapCommand          `cmd:"" group:"Operators" help:"Put a spare in a dead node's place, with no trustee."`
	Renew    renewCommand         `cmd:"" group:"Operators" help:"Renew the certificates of a whole roll, with no restart."`
	Dismiss  dismissCommand       `cmd:"" group:"Operators" help:"Stop waiting for a dead node that is being replaced."`
	Reopen   reopenCommand        `cmd:"" group:"Operators" help:"Let a region go on after a long outage, if it has not been restored elsewhere."`
	Stepdown stepdownCommand      `cmd:"" group:"Operators" help:"Have the leader hand over to another node."`

	ConfirmTime confirmTimeCommand `cmd:"" group:"Operators" help:"Tell a region that its nodes' clocks are right."`

	Audit   auditCommand   `cmd:"" group:"Anyone" help:"Account for the whole supply, online or from a drive."`
	Verify  verifyCommand  `cmd:"" group:"Anyone" help:"Check a certificate, refusal or other signed file, offline."`
	Charter charterCommand `cmd:"" group:"Anyone" help:"Show the charter, or fetch its amendments."`
}

// Main runs one command and returns its exit status.
func Main(args []string, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // A second signal ends a command that is slow to stop.
	if len(args) == 0 {
		args = []string{"--help"}
	}
	return run(ctx, args, stdout, stderr)
}

func run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	var root commands
	parser := kong.Must(&root, kong.Name("islandline"), kong.Description(description), kong.Writers(stdout, stderr),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true, FlagsLast: true}))
	out := &checkedWriter{to: stdout}
	s := newSession(&office.Office{Ctx: ctx, Stderr: stderr}, out)
	command, err := parser.Parse(args)
	if err == nil {
		err = checkArguments(command)
	}
	if err != nil {
		return s.fail(failure.Usagef("%v", err).Hinting("add --help to see what the command takes"))
	}
	if err := checkZone(command); err != nil {
		return s.fail(err)
	}
	s.Options, s.JSON = root.Options.ofOffice(command), root.Options.JSON
	defer s.close()
	// A command whose Run takes an actor is given the member.
	if err := command.BindToProvider(s.keys.Member); err != nil {
		return s.fail(err)
	}
	err = s.withEarlierDoubt(command, s.handOver(args, command.Run(s)))
	if err == nil {
		s.tellOfIgnored()
	}
	exit := s.fail(s.conclude(err, out.err()))
	if !s.untold {
		s.outbox.ForgetRefused()
	}
	return exit
}

// conclude returns how a command has ended, given its own error and that of its output.
func (s *session) conclude(err, unprinted error) error {
	if unprinted != nil && (err == nil || errors.Is(err, unprinted)) {
		err = failure.Newf("the output was lost: %v", unprinted)
	}
	id, unreported := s.outbox.Unreported()
	if err == nil || !unreported {
		return err
	}
	// Whoever saw a plain failure would give the order again, under a new id.
	f := failure.Unknownf("the order was applied, but the command could not finish: %v", err)
	f.ID = id.String()
	return f.Hinting(`"islandline resend" prints its receipt, and does not apply it again`)
}
