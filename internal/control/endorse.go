package control

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/succession"
)

// Endorse signs the latest generation of proposed. A keeper's endorsement is pending, and changes no round. The tally's
// commits the successor. Once the endorsement is stored, publish receives the generation list with the new signature.
func (n *Node) Endorse(proposed network.Generations, publish func(network.Generations) error) error {
	view, err := n.readNetwork()
	if err != nil {
		return err
	}
	previousCount := len(proposed) - 1
	if previousCount == 0 || view.Generations.CountCommonGenerations(proposed) < previousCount {
		return errors.New("the file does not end in a successor of an installed generation; " +
			"after a restore, run kalcount network install on the current network file")
	}
	ownIndex := proposed[previousCount-1].FindCollector(n.Key.Public())
	if ownIndex < 0 {
		return fmt.Errorf("this collector is not in generation %d and has nothing to endorse: run kalcount network install", previousCount)
	}
	// Only the successor is taken from the file, because only the successor is shown to the operator.
	successor := *proposed.GetLatest()
	generations := append(slices.Clone(view.Generations[:previousCount]), &successor)
	if known := view.GetEndorsedGenerations(); known.IsCommitted(previousCount) {
		if !known[previousCount].IsSameProposal(&successor) {
			return fmt.Errorf("%w; only kalcount network install, also at every relay, replaces it", succession.NewCommittedError(previousCount+1))
		}
		successor.Endorsements = known[previousCount].Endorsements
		return cmp.Or(publish(generations), n.waitForDecision(view, false))
	}
	if generations.IsCommitted(previousCount) {
		return cmp.Or(n.Install(generations), publish(generations))
	}
	successor.Endorsements = make([][]byte, len(generations[previousCount-1].ListCollectors()))
	copy(successor.Endorsements, proposed.GetLatest().Endorsements)
	successor.Endorsements[ownIndex] = successor.Endorse(n.Key)
	return n.storeEndorsement(view, generations, publish)
}

// storeEndorsement checks and stores this collector's signature in the latest element of generations, which is not committed.
func (n *Node) storeEndorsement(view networkView, generations network.Generations, publish func(network.Generations) error) error {
	base := generations[:len(generations)-1]
	decision := succession.Decision{Generations: base, Endorsed: generations.GetLatest()}
	if view.Generations.CountCommonGenerations(generations) == len(generations) {
		decision.Generations = view.Generations
	}
	if err := cmp.Or(n.checkSuccessor(view, base, decision.Endorsed), n.checkCertificates(view, decision.Generations)); err != nil {
		return err
	}
	isReplacement := view.Decision.ExtendsGenerations(base) && !view.Decision.Endorses(decision.Endorsed)
	store := n.storeDecision
	if base.GetLatest().Tally.PublicKey == n.Key.Public() {
		store = func(view *networkView, intent succession.Decision) error {
			return n.commitSuccessor(view, intent, generations)
		}
	} else if generations.IsCommitted(len(base)) {
		return errors.New("the file has the tally's endorsement but lacks this keeper's: use the tally's file")
	} else if err := n.withdrawOtherEndorsement(&view, decision); err != nil {
		return err
	}
	if err := store(&view, decision); err != nil {
		return err
	}
	return cmp.Or(publish(generations), n.waitForDecision(view, isReplacement))
}

// withdrawOtherEndorsement withdraws a keeper's endorsement of another successor of next.Generations, and updates view. The tally
// may be committing that one, and the keeper could then no longer fetch a move of its own nodes.
func (n *Node) withdrawOtherEndorsement(view *networkView, next succession.Decision) error {
	previous, base := view.Decision, next.Generations
	if !previous.ExtendsGenerations(base) || previous.Endorsed.IsSameProposal(next.Endorsed) {
		return nil
	}
	progress, err := n.readProgress(*view, base)
	if isOpen := succession.CheckStart(previous.Endorsed, progress.Descriptor) == nil; err != nil || !isOpen {
		return err
	}
	previous.Generations = base
	if err := n.withdrawEndorsement(*view, previous); err != nil {
		return fmt.Errorf("withdraw the endorsement of the successor at %s: %w", previous.Endorsed.FormatStart(), err)
	}
	*view, err = n.readNetwork()
	return err
}

func (n *Node) checkSuccessor(view networkView, base network.Generations, successor *network.Generation) error {
	progress, err := n.readProgress(view, base)
	if err != nil {
		return err
	}
	if len(succession.FindExtensiblePrefix(base, progress)) < len(base) {
		return fmt.Errorf("generation %d has no result at this node: endorse its successor once it has one", len(base))
	}
	if err := succession.CheckOverlap(base.GetLatest(), successor); err != nil {
		return fmt.Errorf("%w; only kalcount network install accepts this file", err)
	}
	return cmp.Or(succession.CheckTransition(base.GetLatest(), successor), succession.CheckStart(successor, progress.Descriptor),
		n.checkMoves(base, successor))
}

// commitSuccessor stores the tally's intent at a majority of its nodes, asks the keepers, and then installs generations.
func (n *Node) commitSuccessor(view *networkView, intent succession.Decision, generations network.Generations) error {
	if names := generations.ListMissingEndorsers(); len(names) > 0 {
		return fmt.Errorf("the tally endorses last, and %q have not endorsed yet", names)
	}
	previous := view.Decision
	previous.Generations = view.Generations
	if open := previous.FindPending(generations[:len(generations)-1]); open != nil && !open.IsSameProposal(intent.Endorsed) {
		return fmt.Errorf("the tally's endorsement of the successor at %s is unfinished: repeat it, or install the previous file",
			open.FormatStart())
	}
	if err := n.storeDecision(view, intent); err != nil {
		return err
	}
	err := n.waitForDecision(*view, true)
	if err == nil {
		err = n.confirmEndorsements(view.own, generations)
	}
	if err != nil {
		// An earlier intent stays, since its command may have committed at a node that does not answer.
		return errors.Join(err, n.storeDecision(view, previous))
	}
	return n.storeDecision(view, succession.Decision{Generations: slices.Concat(generations, view.Generations[min(len(generations), len(view.Generations)):])})
}

// confirmEndorsements checks that no keeper has withdrawn from the latest element of generations, and that no node has a round
// of the predecessor from its start on. Every node of each keeper must answer, so that one old disk hides no withdrawal.
func (n *Node) confirmEndorsements(tally network.Collector, generations network.Generations) error {
	base := generations[:len(generations)-1]
	successor := generations.GetLatest()
	answers := n.askEndpointsForNetwork(tally.ListEndpoints(), probeTimeout)
	for _, entry := range base.GetLatest().Keepers {
		keeper, err := n.resolveCollector(base, entry.PublicKey)
		if err != nil {
			return err
		}
		var decision succession.Decision
		var commandIDs []int64
		for _, a := range n.askForNetwork(keeper) {
			if a.err != nil {
				return fmt.Errorf("%s must confirm that it has not withdrawn, but its node at %s does not answer: %w",
					keeper.Name, a.node.Address, a.err)
			}
			decision, commandIDs = decision.Merge(a.response.Decision), joinIDs(commandIDs, a.response.CommandIDs)
			answers = append(answers, a)
		}
		if !decision.Endorses(successor) {
			return fmt.Errorf("%s has withdrawn from generation %d, or has lost it: it must endorse the file again", keeper.Name, len(generations))
		} else if err := n.checkNetworkCommands(tally, keeper, commandIDs); err != nil {
			return err
		}
	}
	var latestRound int64
	for _, response := range listResponses(answers) {
		if response.Generations.CountCommonGenerations(generations) < len(generations) {
			latestRound = max(latestRound, response.Progress.Draft, response.Progress.Descriptor)
		}
	}
	return succession.CheckStart(successor, latestRound)
}
