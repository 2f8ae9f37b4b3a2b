package admin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/status"
)

// safeRoundsAhead is a lead time at which no round of a new generation has been described yet, even by a tally whose
// clock is ahead.
const safeRoundsAhead = protocol.MaxRoundsAhead + 1

// restoreAdvice ends the errors that a restored collector gets for an outdated file.
const restoreAdvice = "after a restore, run kalcount network install on the current network file"

// networkChange is one run of a command that replaces a node's network file. Its methods run under the node's lock.
type networkChange struct {
	output io.Writer
	config *config.Config
	key    identity.PrivateKey
	now    time.Time
	// path is the command's argument.
	path string
	// known collects the revisions of the siblings that answer.
	known *network.Revision
}

// runNetworkChange calls change, under the lock, with the chain in the file at path.
func runNetworkChange(output io.Writer, cfg *config.Config, path string, now time.Time, change func(networkChange, network.Chain) error) error {
	key, keyErr := config.LoadKey(cfg.IdentityKey)
	chain, chainErr := config.LoadNetwork(path)
	if err := cmp.Or(keyErr, chainErr); err != nil {
		return err
	}
	return cfg.WithLock(func() error { return change(networkChange{output, cfg, key, now, path, new(network.Revision)}, chain) })
}

// EndorseSuccessor signs the successor in the file at path, installs it, and adds the signature to that file.
func EndorseSuccessor(ctx context.Context, output io.Writer, cfg *config.Config, path string, now time.Time) error {
	return runNetworkChange(output, cfg, path, now, func(c networkChange, proposed network.Chain) error { return c.endorse(ctx, proposed) })
}

func (c networkChange) endorse(ctx context.Context, proposed network.Chain) error {
	installed, err := config.LoadNetwork(c.config.Network)
	if err != nil {
		return err
	}
	previousCount := len(proposed) - 1
	if previousCount == 0 || config.CountCommonGenerations(installed, proposed) < previousCount {
		return fmt.Errorf("%s does not end in a successor of a generation in %s; %s", c.path, c.config.Network, restoreAdvice)
	}
	// Only the successor is taken from the file, because only the successor is shown to the operator.
	successor := proposed.GetLatest()
	chain := append(slices.Clone(installed[:previousCount]), successor)
	if err := checkTransition(chain); err != nil {
		return err
	}
	index := chain[previousCount-1].FindCollector(c.key.Public())
	if index < 0 {
		return fmt.Errorf("this %s is not in generation %d and has nothing to endorse: run kalcount network install", c.config.Role, previousCount)
	}
	mergeEndorsements(chain, installed.GetLatest())
	missingCount := len(listMissingEndorsers(chain))
	successor.Endorsements[index] = successor.Endorse(c.key)
	hasSignature := len(listMissingEndorsers(chain)) == missingCount
	if hasSignature && config.CountCommonGenerations(installed, chain) < len(chain) {
		// The file already has this signature, as after a restore, so the command only installs it.
		err = c.checkInstallation(ctx, chain)
	} else {
		err = c.checkEndorsement(ctx, installed, chain, hasSignature)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.path, err)
	}
	text, err := config.EncodeNetwork(chain)
	if err != nil {
		return err
	}
	// Installing comes first, so that no signature exists for a generation that its signer would not run.
	if err := c.config.InstallNetworkText(text, *c.known, config.File{Path: c.path, Data: text}); err != nil {
		return err
	}
	describeSuccessor(c.output, chain)
	fmt.Fprintf(c.output, "Installed as %s, and added the endorsement to %s.\n", c.config.Network, c.path)
	return nil
}

// mergeEndorsements copies to the latest generation of chain each endorsement of installed that is valid for it and missing.
func mergeEndorsements(chain network.Chain, installed *network.Generation) {
	endorsements := chain.GetLatest().Endorsements
	for index := range min(len(endorsements), len(installed.Endorsements)) {
		original, missingCount := endorsements[index], len(listMissingEndorsers(chain))
		endorsements[index] = installed.Endorsements[index]
		if len(listMissingEndorsers(chain)) >= missingCount {
			endorsements[index] = original
		}
	}
}

// checkEndorsement checks chain, whose latest generation has this collector's signature. isRepeated says that an earlier
// command has made that signature.
func (c networkChange) checkEndorsement(ctx context.Context, installed, chain network.Chain, isRepeated bool) error {
	isInstalled := config.CountCommonGenerations(installed, chain) == len(chain)
	if err := c.checkReplacement(ctx, installed, chain); err != nil {
		return err
	}
	var err error
	if isInstalled {
		err = c.checkNodeAccepts(ctx, chain.GetLatest(), isRepeated)
	} else {
		err = c.checkNewSuccessor(ctx, chain, nil)
	}
	if err != nil || c.config.Role != config.Tally {
		return err
	}
	// The tally passes an installed successor on to relays, after which it cannot be withdrawn.
	if names := listMissingEndorsers(chain); len(names) > 0 {
		return fmt.Errorf("the tally endorses last, and %q have not endorsed yet", names)
	}
	if isInstalled && len(listMissingEndorsers(installed[:len(chain)])) == 0 {
		return nil
	}
	return checkNoKeeperHasWithdrawn(c.config, c.key, chain)
}

// InstallNetwork makes the file at path the node's network file.
func InstallNetwork(ctx context.Context, output io.Writer, cfg *config.Config, path string, now time.Time) error {
	return runNetworkChange(output, cfg, path, now, func(c networkChange, chain network.Chain) error {
		if err := c.checkInstallation(ctx, chain); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		text, err := config.EncodeNetwork(chain)
		if err != nil {
			return err
		}
		if err := cfg.InstallNetworkText(text, *c.known); err != nil {
			return err
		}
		DescribeChain(output, chain)
		fmt.Fprintf(output, "Installed as %s; no restart is needed.\n", cfg.Network)
		return nil
	})
}

func (c networkChange) checkInstallation(ctx context.Context, chain network.Chain) error {
	if err := c.config.CheckChain(chain, c.key.Public()); err != nil || isMissing(c.config.Network) {
		return err
	}
	installed, err := config.LoadNetwork(c.config.Network)
	if err != nil {
		return err
	}
	commonCount := config.CountCommonGenerations(installed, chain)
	if err := c.checkReplacement(ctx, installed, chain); err != nil {
		return err
	}
	// A fully endorsed successor carries this collector's own signature, which was checked when it was made.
	if commonCount == len(chain) || !chain[commonCount-1].HasCollector(c.key.Public()) || len(listMissingEndorsers(chain[:commonCount+1])) == 0 {
		return nil
	}
	return c.checkNewSuccessor(ctx, chain[:commonCount+1], chain)
}

// checkReplacement refuses a chain that drops a generation in use, or endorsements that relays rely on.
func (c networkChange) checkReplacement(ctx context.Context, installed, chain network.Chain) error {
	if err := CheckHistory(c.config, installed, chain, c.now); err != nil {
		return err
	}
	if DropsEndorsedGeneration(installed, chain) {
		return fmt.Errorf("generation %d is fully endorsed and may have reached relays, so it cannot be withdrawn", len(installed))
	}
	if c.config.Role != config.Relay {
		if err := checkNoEndorsementMissed(c.config, c.key, installed, chain, c.known); err != nil {
			return err
		}
	}
	isWithdrawal, isEndorsed := config.CountCommonGenerations(installed, chain) < len(installed), len(listMissingEndorsers(installed)) == 0
	switch {
	case len(installed) == 1:
	case isWithdrawal && c.config.Role != config.Relay:
		return c.checkWithdrawal(installed, chain)
	case isWithdrawal && installed.GetLatest().Start <= c.now.Unix():
		return checkRelayHasNoRound(ctx, c.config, installed)
	case isEndorsed && c.config.Role == config.Tally && installed.GetLatest().Start > c.now.Unix() && len(listMissingEndorsers(chain[:len(installed)])) > 0:
		// Without them, the operator could withdraw the successor next.
		return fmt.Errorf("the file lacks endorsements of generation %d that the installed file has, and that relays need", len(installed))
	}
	return nil
}

// checkNewSuccessor checks the latest generation of chain, which is not installed yet. The collector must have no round
// from its start on. wholeChain is the file to install, or nil for an endorsement. With it, a stopped node accepts a
// successor that another collector already runs.
func (c networkChange) checkNewSuccessor(ctx context.Context, chain, wholeChain network.Chain) error {
	successor, mayHaveStarted := chain.GetLatest(), wholeChain != nil
	settings, err := c.config.LoadSettings()
	if err != nil {
		return err
	}
	if roundSeconds := int64(findLongestRound(settings) / time.Second); successor.Start-c.now.Unix() > (maxRoundsAhead+1)*roundSeconds {
		return fmt.Errorf("the successor starts at %s, more than %d rounds ahead: check the clocks, and propose the change again", config.FormatStart(successor), maxRoundsAhead)
	}
	if !mayHaveStarted {
		if err := cmp.Or(c.checkOwnAddresses(chain, settings.Membership), checkAddedCollectors(c.config, chain)); err != nil {
			return err
		}
	}
	report, err := status.Fetch(ctx, c.config)
	if err != nil {
		return err
	}
	if report.History != nil {
		if latest, err := protocol.ParseRoundID(report.History.LatestID); err == nil && int64(latest) >= successor.Start {
			return fmt.Errorf("the successor starts at %s, but round %s already belongs to its predecessor: propose the change again", config.FormatStart(successor), latest)
		}
		return nil
	}
	if hasRound, err := hasStoredRound(c.config, ledger.RecordDirectory, successor.Start); err != nil {
		return err
	} else if hasRound {
		return fmt.Errorf("the successor starts at %s, but a round from then on already belongs to its predecessor: propose the change again", config.FormatStart(successor))
	}
	if mayHaveStarted {
		answers, err := askPreviousCollectors(c.config, c.key, chain)
		isInForce := successor.Start <= c.now.Unix() && slices.ContainsFunc(answers, func(answer nodeAnswer) bool { return answer.hasGeneration(successor) })
		// A running node cannot catch up if too many collectors are gone for good.
		isRunning := report.Version != ""
		if err != nil || isInForce || isRunning && confirmsNoRound(answers, successor) {
			return err
		}
		// The previous collectors may all have left.
		if hasRound, err := c.hasReportedRound(wholeChain, successor); err != nil || hasRound {
			return err
		}
	}
	return c.checkLeadTime(settings, successor)
}

// checkOwnAddresses refuses a latest generation whose addresses for this collector would not apply. The exact list of a
// superseded membership requests no move: ProposeSuccessor copies the one in force. installed may be nil.
func (c networkChange) checkOwnAddresses(chain network.Chain, installed *network.Membership) error {
	successor, key := chain.GetLatest(), c.key.Public()
	formerLists, err := c.config.LoadFormerAddresses()
	addresses := chain.FindCollector(key, successor.Start).ListAddresses()
	if err != nil || slices.ContainsFunc(formerLists, func(former []string) bool { return slices.Equal(former, addresses) }) {
		return err
	}
	previous := chain[:len(chain)-1].FindCollector(key, successor.Start)
	if checkAddressChanges(c.config, installed, successor, previous) == nil {
		return nil
	}
	// The installed record of a restored node can be older than the one in force.
	answers, err := askPreviousCollectors(c.config, c.key, chain)
	for _, answer := range answers {
		if answer.err == nil && answer.Membership.Supersedes(installed) && answer.Membership.Verify(key) == nil {
			installed = answer.Membership
		}
	}
	return cmp.Or(err, checkAddressChanges(c.config, installed, successor, previous))
}

// confirmsNoRound reports whether each collector that successor keeps has answered, and no node has a round from its start on.
func confirmsNoRound(answers []nodeAnswer, successor *network.Generation) bool {
	return !slices.ContainsFunc(answers, func(answer nodeAnswer) bool {
		if answer.err == nil {
			return int64(answer.LatestRound) >= successor.Start
		}
		return successor.HasCollector(answer.node.PublicKey) && !slices.ContainsFunc(answers, func(sibling nodeAnswer) bool {
			return sibling.node.PublicKey == answer.node.PublicKey && sibling.err == nil
		})
	})
}

// checkLeadTime refuses, for a node that cannot list its rounds, a successor that starts so early that one can conflict.
func (c networkChange) checkLeadTime(settings *node.Settings, successor *network.Generation) error {
	if c.now.Add(safeRoundsAhead*findLongestRound(settings)).Unix() <= successor.Start {
		return nil
	}
	return fmt.Errorf("the successor's start, %s, is less than %d rounds ahead: start this %s and let it catch up, or propose the change again; %s",
		config.FormatStart(successor), safeRoundsAhead, c.config.Role, restoreAdvice)
}

// checkNodeAccepts checks an installed successor, which may have been copied there without a command's checks. With
// isRepeated, the command adds neither a generation nor a signature, and so needs no lead time.
func (c networkChange) checkNodeAccepts(ctx context.Context, successor *network.Generation, isRepeated bool) error {
	settings, settingsErr := c.config.LoadSettings()
	report, statusErr := status.Fetch(ctx, c.config)
	if err := cmp.Or(settingsErr, statusErr); err != nil {
		return err
	}
	if report.History == nil && !isRepeated {
		return c.checkLeadTime(settings, successor)
	}
	for _, problem := range report.Problems {
		if problem.Kind == node.SettingsInvalid {
			return fmt.Errorf("%s: %s", problem.Description, problem.Action)
		}
	}
	return nil
}

// findLongestRound returns the longest round duration among the approved measurements, any of which may be in use.
func findLongestRound(settings *node.Settings) (duration time.Duration) {
	for _, approved := range settings.Measurements {
		duration = max(duration, approved.Content.Schedule.RoundDuration)
	}
	return duration
}
