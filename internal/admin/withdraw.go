package admin

import (
	"cmp"
	"context"
	"fmt"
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

// A keeper's withdrawal from a successor and the tally's endorsement of it exclude each other: each command holds its
// own node's lock while it asks the other's nodes. See journal/bugs/withdrawn-endorsement-still-counts.md.

// CheckHistory is config.CheckHistory, except that a node may drop a generation whose start has passed if that is
// its latest, lacks endorsements and has no round at this node.
func CheckHistory(cfg *config.Config, installed, replacement network.Chain, now time.Time) error {
	historyErr := config.CheckHistory(installed, replacement, now)
	commonCount := config.CountCommonGenerations(installed, replacement)
	// A result shows that a generation has started even to a clock that is behind.
	if historyErr == nil && commonCount < len(installed) {
		if hasResult, err := hasStoredRound(cfg, ledger.ResultDirectory, installed[commonCount].Start); err != nil || hasResult {
			return cmp.Or(err, config.CheckHistory(installed, replacement, time.Unix(installed[commonCount].Start, 0)))
		}
	}
	if historyErr == nil || commonCount == 0 || commonCount < len(installed)-1 || len(listMissingEndorsers(installed)) == 0 {
		return historyErr
	}
	// A relay's state does not tell, so its command asks the process.
	if cfg.Role == config.Relay {
		return nil
	}
	if hasRound, err := hasRoundOfLatestGeneration(cfg, installed); err != nil {
		return err
	} else if !hasRound {
		return nil
	}
	return historyErr
}

// DropsEndorsedGeneration reports whether replacement lacks the latest generation of installed, a fully endorsed successor.
func DropsEndorsedGeneration(installed, replacement network.Chain) bool {
	return len(installed) > 1 && config.CountCommonGenerations(installed, replacement) < len(installed) && len(listMissingEndorsers(installed)) == 0
}

// checkNoEndorsementMissed checks, for a collector with several nodes, that neither those nor the tally have a fully endorsed
// successor that chain lacks. This node may have missed it, and its siblings would copy chain. It adds their revisions to known.
func checkNoEndorsementMissed(cfg *config.Config, key identity.PrivateKey, installed, chain network.Chain, known *network.Revision) error {
	nodes, err := loadCollectorNodes(cfg)
	if err != nil || len(nodes.collector.OtherAddresses) == 0 {
		// The command may be the one that makes the settings valid.
		return nil
	}
	memberships, err := loadStoredMemberships(cfg)
	if err != nil {
		return err
	}
	collectors := []network.Collector{nodes.collector}
	if tally := installed.GetLatest().Tally; tally.PublicKey != key.Public() {
		collectors = append(collectors, tally.WithMembership(memberships[tally.PublicKey]))
	}
	var endpoints []network.Collector
	for _, collector := range collectors {
		for _, address := range collector.ListAddresses() {
			endpoints = append(endpoints, collector.At(address))
		}
	}
	// This node is busy with this command.
	for _, answer := range askNodes(key, slices.Delete(endpoints, cfg.NodeIndex, cfg.NodeIndex+1), true) {
		if answer.err == nil && answer.node.PublicKey == key.Public() {
			*known = known.Join(answer.Revision)
		}
		if answer.err != nil || !answer.IsEndorsed || len(answer.Generations) < 2 {
			continue
		}
		if count := len(answer.Generations); len(chain) < count || chain[count-1].ComputeDigest() != answer.Generations[count-1] {
			return fmt.Errorf("%s at %s has a fully endorsed generation %d, which cannot be withdrawn: install a file that has it", answer.node.Name, answer.node.Address, count)
		}
	}
	return nil
}

// askPreviousCollectors asks the other collectors of the generation before the latest of chain.
func askPreviousCollectors(cfg *config.Config, key identity.PrivateKey, chain network.Chain) ([]nodeAnswer, error) {
	return askOtherCollectors(cfg, key, chain[len(chain)-2])
}

func askOtherCollectors(cfg *config.Config, key identity.PrivateKey, generation *network.Generation) ([]nodeAnswer, error) {
	memberships, err := loadStoredMemberships(cfg)
	if err != nil {
		return nil, err
	}
	collectors := slices.DeleteFunc(generation.ListCollectors(), func(other network.Collector) bool { return other.PublicKey == key.Public() })
	return askCollectors(key, memberships, collectors), nil
}

// askBothGenerations asks the other collectors of the last two generations of chain.
func askBothGenerations(cfg *config.Config, key identity.PrivateKey, chain network.Chain) (previousAnswers, allAnswers []nodeAnswer, err error) {
	memberships, err := loadStoredMemberships(cfg)
	if err != nil {
		return nil, nil, err
	}
	previous := chain[len(chain)-2]
	incoming := slices.DeleteFunc(chain.GetLatest().ListCollectors(), func(other network.Collector) bool { return previous.HasCollector(other.PublicKey) })
	collectors := slices.DeleteFunc(slices.Concat(previous.ListCollectors(), incoming), func(other network.Collector) bool { return other.PublicKey == key.Public() })
	allAnswers = askCollectors(key, memberships, collectors)
	return slices.DeleteFunc(slices.Clone(allAnswers), func(answer nodeAnswer) bool { return !previous.HasCollector(answer.node.PublicKey) }), allAnswers, nil
}

// isSuccessorAbandoned reports whether the tally does not answer, and the latest generation of installed has started but
// cannot run, because one of its keepers lacks it. A pending one may still be installed, and run without endorsements.
func isSuccessorAbandoned(cfg *config.Config, installed network.Chain, now time.Time) (bool, error) {
	previous, successor := installed[len(installed)-2], installed.GetLatest()
	if successor.Start > now.Unix() {
		return false, nil
	}
	key, keyErr := config.LoadKey(cfg.IdentityKey)
	hasRound, roundErr := hasRoundOfLatestGeneration(cfg, installed)
	if err := cmp.Or(keyErr, roundErr); err != nil || hasRound {
		return false, err
	}
	answers, allAnswers, err := askBothGenerations(cfg, key, installed)
	isFinal := slices.ContainsFunc(allAnswers, func(answer nodeAnswer) bool {
		return answer.hasFullyEndorsed(successor) || answer.hasRoundOf(successor)
	})
	if err != nil || isFinal || hasMajorityAnswered(answers, previous.Tally.PublicKey) {
		return false, err
	}
	return slices.ContainsFunc(previous.Keepers, func(keeper network.Collector) bool {
		mayHaveSuccessor := slices.ContainsFunc(answers, func(answer nodeAnswer) bool {
			return answer.node.PublicKey == keeper.PublicKey && answer.err == nil && (answer.IsBusy || answer.hasGeneration(successor))
		})
		isRelevant := keeper.PublicKey != key.Public() && successor.HasCollector(keeper.PublicKey)
		return isRelevant && !mayHaveSuccessor && hasMajorityAnswered(answers, keeper.PublicKey)
	}), nil
}

// hasEndorsement reports whether successor has a signature of the previous collector at index, or index is -1. An edited
// address invalidates a signature in one file only, so its presence counts.
func hasEndorsement(successor *network.Generation, index int) bool {
	return index < 0 || index < len(successor.Endorsements) && len(successor.Endorsements[index]) > 0
}

// checkWithdrawal checks that a collector may drop the latest generation of installed, which replacement lacks.
func (c networkChange) checkWithdrawal(installed, replacement network.Chain) error {
	answers, allAnswers, err := askBothGenerations(c.config, c.key, installed)
	if err != nil {
		return err
	}
	successor, tallyKey := installed.GetLatest(), installed[len(installed)-2].Tally.PublicKey
	// No round is described without the signature of each of the generation's collectors.
	isLacking := func(answer nodeAnswer) bool {
		isNeeded := answer.node.PublicKey == tallyKey || successor.HasCollector(answer.node.PublicKey)
		return isNeeded && answer.err == nil && !answer.IsBusy && !hasCollectorInstalled(answers, answer.node.PublicKey, successor)
	}
	var refusal error
	if successor.Start <= c.now.Unix() && !slices.ContainsFunc(answers, isLacking) {
		refusal = fmt.Errorf("the file changes or omits generation %d, which has started, and no other collector answers that it lacks that generation; %s", len(installed), restoreAdvice)
	} else if c.needsTallyAnswer(installed, replacement) && !hasMajorityAnswered(answers, tallyKey) {
		refusal = fmt.Errorf("the tally may have endorsed generation %d, and no majority of its nodes answers: repeat this command once one does; "+
			"if the tally is gone for good, propose a successor with a new tally after that generation's start, %s, and run kalcount network install on that file",
			len(installed), config.FormatStart(successor))
	}
	if refusal != nil {
		if isSuperseded, err := c.isSuccessorSuperseded(installed, replacement); err != nil || !isSuperseded {
			return cmp.Or(err, refusal)
		}
	}
	for _, answer := range answers {
		switch {
		case answer.node.PublicKey != tallyKey:
		case answer.err != nil:
			fmt.Fprintf(c.output, "The tally does not answer at %s. It can no longer endorse generation %d, but ask its operator whether it already has.\n", answer.node.Address, len(installed))
		case answer.IsBusy:
			return fmt.Errorf("the network file of the tally at %s is being changed or is invalid: repeat this command later", answer.node.Address)
		case answer.hasGeneration(successor) && answer.IsEndorsed:
			return fmt.Errorf("the tally has endorsed generation %d, which may have reached relays, so it cannot be withdrawn", len(installed))
		}
	}
	return c.checkNoFinalCopy(installed, replacement, allAnswers)
}

// checkNoFinalCopy refuses to drop the latest generation of installed if one of answers has it fully endorsed, unless the
// generation that replaces it has a round.
func (c networkChange) checkNoFinalCopy(installed, replacement network.Chain, answers []nodeAnswer) error {
	index := slices.IndexFunc(answers, func(answer nodeAnswer) bool { return answer.hasFullyEndorsed(installed.GetLatest()) })
	if index < 0 {
		return nil
	}
	if len(replacement) >= len(installed) {
		if hasRound, err := c.hasReportedRound(replacement, replacement[len(installed)-1]); err != nil || hasRound {
			return err
		}
	}
	holder := answers[index].node
	return fmt.Errorf("%s at %s has a fully endorsed generation %d, which cannot be withdrawn: install a file that has it", holder.Name, holder.Address, len(installed))
}

// needsTallyAnswer reports whether this collector is a keeper whose endorsement of the latest generation of installed the
// tally may have completed. Installing a generation without the tally, and not endorsing it, declares the tally gone for good.
func (c networkChange) needsTallyAnswer(installed, replacement network.Chain) bool {
	successorIndex := len(installed) - 1
	previous := installed[successorIndex-1]
	ownIndex := previous.FindCollector(c.key.Public())
	declaresTallyGone := func(chain network.Chain) bool {
		if len(chain) <= successorIndex || chain.GetLatest().HasCollector(previous.Tally.PublicKey) {
			return false
		}
		return !hasEndorsement(chain[successorIndex], ownIndex)
	}
	return ownIndex > 0 && !declaresTallyGone(installed) && !declaresTallyGone(replacement)
}

// hasMajorityAnswered reports whether most usable nodes of the collector with key have answered. One of them then has each
// file for which waitForCopies has succeeded. answers lists a collector's nodes by slot.
func hasMajorityAnswered(answers []nodeAnswer, key identity.PublicKey) bool {
	answers = slices.DeleteFunc(slices.Clone(answers), func(answer nodeAnswer) bool { return answer.node.PublicKey != key })
	usableCount := min(len(answers), network.CountUsableNodes(len(answers)))
	return len(slices.DeleteFunc(answers[:usableCount], func(answer nodeAnswer) bool { return answer.err != nil })) >= node.ComputeMajority(usableCount)
}

// isSuccessorSuperseded reports whether replacement has a final generation at the index of the latest one of installed: one
// that has a round or, while no collector reports a round of the installed one, one that is fully endorsed or that all its
// other collectors confirm.
func (c networkChange) isSuccessorSuperseded(installed, replacement network.Chain) (bool, error) {
	if len(replacement) < len(installed) {
		return false, nil
	}
	prefix := replacement[:len(installed)]
	if hasRound, err := c.hasReportedRound(replacement, prefix.GetLatest()); err != nil || hasRound {
		return hasRound, err
	}
	if !isFullyEndorsed(prefix) {
		if isConfirmed, err := c.isConfirmedByOtherCollectors(replacement, prefix.GetLatest()); err != nil || !isConfirmed {
			return false, err
		}
	}
	hasRound, err := c.hasReportedRound(installed, installed.GetLatest())
	return !hasRound, err
}

// isConfirmedByOtherCollectors reports whether a node of each other collector that chain needs, now or at the start of
// generation, has generation. If another collector is that tally, a keeper need only answer: it may be restored too.
func (c networkChange) isConfirmedByOtherCollectors(chain network.Chain, generation *network.Generation) (bool, error) {
	current := chain.At(max(c.now.Unix(), generation.Start))
	answers, err := askOtherCollectors(c.config, c.key, current)
	return !slices.ContainsFunc(answers, func(answer nodeAnswer) bool {
		key := answer.node.PublicKey
		if key == current.Tally.PublicKey || c.config.Role == config.Tally {
			return !hasCollectorInstalled(answers, key, generation)
		}
		return !slices.ContainsFunc(answers, func(sibling nodeAnswer) bool {
			return sibling.node.PublicKey == key && sibling.err == nil && !sibling.IsBusy
		})
	}), err
}

// hasCollectorInstalled reports whether any node of the collector with key has answered that it has generation.
func hasCollectorInstalled(answers []nodeAnswer, key identity.PublicKey, generation *network.Generation) bool {
	return slices.ContainsFunc(answers, func(answer nodeAnswer) bool { return answer.node.PublicKey == key && answer.hasGeneration(generation) })
}

// hasReportedRound reports whether another present collector of chain has generation, and a round from its start on. An
// incoming collector may hold an abandoned successor, but no round of it.
func (c networkChange) hasReportedRound(chain network.Chain, generation *network.Generation) (bool, error) {
	answers, err := askOtherCollectors(c.config, c.key, chain.At(c.now.Unix()))
	return slices.ContainsFunc(answers, func(answer nodeAnswer) bool { return answer.hasRoundOf(generation) }), err
}

// checkRelayHasNoRound refuses to drop a generation of which the running relay has a round.
func checkRelayHasNoRound(ctx context.Context, cfg *config.Config, installed network.Chain) error {
	report, err := status.Fetch(ctx, cfg)
	if err != nil {
		return err
	}
	for _, round := range report.Rounds {
		if id, err := protocol.ParseRoundID(round.ID); err == nil && int64(id) >= installed.GetLatest().Start {
			return fmt.Errorf("the file changes or omits generation %d, which has started and runs round %s", len(installed), id)
		}
	}
	return nil
}

// checkNoKeeperHasWithdrawn checks, for the tally, that each endorser still has the latest generation of chain installed.
// A withdrawal may have reached only one node of a keeper, so every node must answer.
func checkNoKeeperHasWithdrawn(cfg *config.Config, key identity.PrivateKey, chain network.Chain) error {
	answers, err := askPreviousCollectors(cfg, key, chain)
	if err != nil {
		return err
	}
	for _, answer := range answers {
		if answer.err != nil {
			return fmt.Errorf("%s must confirm that it has not withdrawn, but its node at %s does not answer: %w", answer.node.Name, answer.node.Address, answer.err)
		} else if answer.IsBusy {
			return fmt.Errorf("the network file of %s at %s is being changed or is invalid: repeat this command later", answer.node.Name, answer.node.Address)
		}
	}
	for _, answer := range answers {
		isOutdated := slices.ContainsFunc(answers, func(sibling nodeAnswer) bool {
			return sibling.node.PublicKey == answer.node.PublicKey && sibling.Revision.Includes(answer.Revision.Number) && !answer.Revision.Includes(sibling.Revision.Number)
		})
		if !isOutdated && !answer.hasGeneration(chain.GetLatest()) {
			return fmt.Errorf("%s has withdrawn from generation %d, or has lost it: it must endorse the file again", answer.node.Name, len(chain))
		}
	}
	return nil
}
