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
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/status"
)

// safeRoundsAhead is a lead time at which no round of a new generation has been described yet, even by a tally whose
// clock is ahead.
const safeRoundsAhead = protocol.MaxRoundsAhead + 1

// EndorseSuccessor signs the successor in the file at path, installs it, and adds the signature to that file.
func EndorseSuccessor(ctx context.Context, output io.Writer, cfg *config.Config, path string, now time.Time) error {
	key, keyErr := config.LoadKey(cfg.IdentityKey)
	installed, installedErr := config.LoadNetwork(cfg.Network)
	proposed, proposedErr := config.LoadNetwork(path)
	if err := cmp.Or(keyErr, installedErr, proposedErr); err != nil {
		return err
	}
	previousCount := len(proposed) - 1
	if previousCount == 0 || config.CountCommonGenerations(installed, proposed) < previousCount {
		return fmt.Errorf("%s does not end in a successor of a generation in %s", path, cfg.Network)
	}
	// Only the successor is taken from the file, because only the successor is shown to the operator.
	successor := proposed.GetLatest()
	chain := append(slices.Clone(installed[:previousCount]), successor)
	if err := checkTransition(chain); err != nil {
		return err
	}
	endorsers := chain[previousCount-1].ListCollectors()
	index := slices.IndexFunc(endorsers, func(collector network.Collector) bool { return collector.PublicKey == key.Public() })
	if index < 0 {
		return fmt.Errorf("this %s is not in generation %d and has nothing to endorse: run kalcount network install", cfg.Role, previousCount)
	}
	err := checkReplacement(ctx, cfg, key.Public(), installed, chain, now)
	if isInstalled := config.CountCommonGenerations(installed, chain) == len(chain); err == nil && isInstalled {
		err = checkNodeAccepts(ctx, cfg, successor, now)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	successor.Endorsements[index] = successor.Endorse(key)
	// The tally passes an installed successor on to relays, after which it cannot be withdrawn.
	if names := listMissingEndorsers(chain); cfg.Role == config.Tally && len(names) > 0 {
		return fmt.Errorf("%s: the tally endorses last, and %q have not endorsed yet", path, names)
	}
	// Installing comes first, so that no signature exists for a generation that its signer would not run.
	if err := installChain(cfg, chain); err != nil {
		return err
	}
	if err := config.WriteNetwork(path, chain); err != nil {
		return err
	}
	describeSuccessor(output, chain)
	fmt.Fprintf(output, "Installed as %s, and added the endorsement to %s.\n", cfg.Network, path)
	return nil
}

// InstallNetwork makes the file at path the node's network file.
func InstallNetwork(ctx context.Context, output io.Writer, cfg *config.Config, path string, now time.Time) error {
	key, keyErr := config.LoadKey(cfg.IdentityKey)
	chain, chainErr := config.LoadNetwork(path)
	if err := cmp.Or(keyErr, chainErr); err != nil {
		return err
	}
	var err error
	if cfg.Role != config.Relay {
		_, err = cfg.FindOwnCollector(chain, key.Public())
	}
	if err == nil && !isMissing(cfg.Network) {
		var installed network.Chain
		installed, err = config.LoadNetwork(cfg.Network)
		if err != nil {
			return err
		}
		err = checkReplacement(ctx, cfg, key.Public(), installed, chain, now)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if err := installChain(cfg, chain); err != nil {
		return err
	}
	DescribeChain(output, chain)
	fmt.Fprintf(output, "Installed as %s; no restart is needed.\n", cfg.Network)
	return nil
}

func installChain(cfg *config.Config, chain network.Chain) error {
	return cfg.InstallShared(config.NetworkKind, func() error { return config.WriteNetwork(cfg.Network, chain) })
}

// checkReplacement refuses a chain that would move a described round to another generation, or discard
// endorsements that relays rely on.
func checkReplacement(ctx context.Context, cfg *config.Config, key identity.PublicKey, installed, chain network.Chain, now time.Time) error {
	if err := config.CheckHistory(installed, chain, now); err != nil {
		return err
	}
	commonCount := config.CountCommonGenerations(installed, chain)
	if len(installed) > 1 && len(listMissingEndorsers(installed)) == 0 {
		if commonCount < len(installed) {
			return fmt.Errorf("generation %d is fully endorsed and may have reached relays, so it cannot be withdrawn", len(installed))
		}
		if cfg.Role == config.Tally && len(listMissingEndorsers(chain[:len(installed)])) > 0 {
			return fmt.Errorf("the file lacks endorsements of generation %d that the installed file has, and that relays need", len(installed))
		}
	}
	// A fully endorsed successor carries this collector's own signature, which was checked when it was made.
	if commonCount == len(chain) || !chain[commonCount-1].HasCollector(key) || len(listMissingEndorsers(chain[:commonCount+1])) == 0 {
		return nil
	}
	return checkNoRoundDescribed(ctx, cfg, chain[commonCount], now)
}

// fetchStatusIfClose returns the running node's status, or nil if successor starts so late that no round can conflict.
func fetchStatusIfClose(ctx context.Context, cfg *config.Config, successor *network.Generation, now time.Time) (*status.Report, error) {
	settings, err := cfg.LoadSettings()
	if err != nil || now.Add(safeRoundsAhead*findLongestRound(settings)).Unix() <= successor.Start {
		return nil, err
	}
	report, err := status.Fetch(ctx, cfg)
	if err == nil && report.History == nil {
		err = fmt.Errorf("the successor's start, %s, is less than %d rounds ahead: start this %s and let it catch up, or propose the change again",
			config.FormatStart(successor), safeRoundsAhead, cfg.Role)
	}
	return report, err
}

// checkNoRoundDescribed checks that the collector has no round from the start of successor on.
func checkNoRoundDescribed(ctx context.Context, cfg *config.Config, successor *network.Generation, now time.Time) error {
	report, err := fetchStatusIfClose(ctx, cfg, successor, now)
	if err != nil || report == nil {
		return err
	}
	if latest, err := protocol.ParseRoundID(report.History.LatestID); err == nil && int64(latest) >= successor.Start {
		return fmt.Errorf("the successor starts at %s, but round %s already belongs to its predecessor: propose the change again", config.FormatStart(successor), latest)
	}
	return nil
}

// checkNodeAccepts checks an installed successor, which may have been copied there without a command's checks.
func checkNodeAccepts(ctx context.Context, cfg *config.Config, successor *network.Generation, now time.Time) error {
	report, err := fetchStatusIfClose(ctx, cfg, successor, now)
	if err != nil || report == nil {
		return err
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
