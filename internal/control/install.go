package control

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/succession"
)

// Install makes generations the collector's, whether it is endorsed or not. A generation list that ends before the successor that the
// collector has endorsed withdraws that endorsement.
func (n *Node) Install(generations network.Generations) error {
	view, err := n.readNetwork()
	if err != nil {
		return err
	}
	if view.Generations != nil {
		if err := n.checkInstallation(view, generations); err != nil {
			return err
		}
	}
	decision := view.Decision
	decision.Generations = generations
	if decision.ExtendsGenerations(generations) {
		return n.withdrawEndorsement(view, decision)
	}
	isWithdrawal := view.Generations.CountCommonGenerations(generations) < len(view.Generations)
	var withdrawn *network.Generation
	if decision.Endorsed != nil && generations.FindByRoundStart(decision.Endorsed.Start).ComputeDigest() != decision.Endorsed.ComputeDigest() {
		withdrawn, decision = decision.Endorsed, succession.Decision{Generations: generations}
	}
	keepsGenerations := len(view.Generations) == len(generations) && !isWithdrawal && withdrawn == nil
	if err := n.storeDecision(&view, decision); err != nil {
		return err
	}
	if err := n.keepLaterAddress(); err != nil {
		return err
	}
	isWithdrawal = isWithdrawal || withdrawn != nil && !n.registerWithdrawalAtTally(view, withdrawn)
	if err := n.waitForDecision(view, isWithdrawal); err != nil || !keepsGenerations {
		return err
	}
	// The operator may mean to withdraw an endorsement that a restore has lost.
	_, err = n.askTally(succession.Decision{Generations: generations})
	return err
}

func (n *Node) checkInstallation(view networkView, generations network.Generations) error {
	if err := cmp.Or(succession.CheckReplacement(view.GetEndorsedGenerations(), generations), n.checkCertificates(view, generations)); err != nil {
		return err
	}
	endorsed := generations.WithEndorsed(view.GetEndorsedGenerations())
	for index := 1; index < len(generations); index++ {
		if generations[index].Start > n.Now().Unix() && !endorsed.IsCommitted(index) {
			if err := n.checkMoves(generations[:index], generations[index]); err != nil {
				return err
			}
		}
	}
	commonCount := view.Generations.CountCommonGenerations(generations)
	// The tally has checked the start of a committed successor.
	if commonCount == len(generations) || generations.IsCommitted(commonCount) {
		return nil
	}
	progress, err := n.readProgress(view, generations[:commonCount])
	return cmp.Or(err, succession.CheckStart(generations[commonCount], progress.Descriptor), n.checkMissedGenerations(view, generations))
}

// withdrawEndorsement stores the withdrawal at a majority, and then reads a majority of the tally's nodes. commitSuccessor
// does the converse, so of two concurrent commands at least one sees the other, and fails.
func (n *Node) withdrawEndorsement(view networkView, decision succession.Decision) error {
	isTally := decision.Generations.GetLatest().Tally.PublicKey == n.Key.Public()
	for _, sibling := range view.siblings {
		if isTally && sibling.err != nil {
			return fmt.Errorf("node %d (%s) does not answer, and may have committed the successor: start or replace it first",
				sibling.slot, sibling.node.Address)
		}
	}
	// The tally commits no successor once its predecessor has a round from its start on, so no node can act on that endorsement.
	progress, err := n.readProgress(view, decision.Generations)
	if err != nil {
		return err
	}
	isOpen, isInstalled := succession.CheckStart(decision.Endorsed, progress.Descriptor) == nil, len(view.Generations) > len(decision.Generations)
	decision.IsWithdrawn = true
	if err := n.storeDecision(&view, decision); err != nil {
		return err
	}
	if err := n.keepLaterAddress(); err != nil {
		return err
	}
	needsMajority := isInstalled || isOpen && !n.registerWithdrawalAtTally(view, decision.Endorsed)
	if err := n.waitForDecision(view, needsMajority); err != nil {
		return err
	}
	if !isTally {
		if hasMajority, err := n.askTally(decision); err != nil || !hasMajority {
			return cmp.Or(err, errors.New("the withdrawal is stored, but the tally may have endorsed the successor, "+
				"and no majority of its nodes answers: repeat this command once one does"))
		}
	}
	if err := n.storeDecision(&view, succession.Decision{Generations: decision.Generations}); err != nil {
		return err
	}
	return n.waitForDecision(view, needsMajority)
}

// registerWithdrawalAtTally stands in for the lost siblings of a restored keeper. It reports whether a majority of the tally's nodes has
// stored the ID of the latest command, so that checkNetworkCommands refuses to commit withdrawn even if those siblings still run.
func (n *Node) registerWithdrawalAtTally(view networkView, withdrawn *network.Generation) bool {
	tally, err := n.resolveCollector(view.Generations, view.Generations.FindByRoundStart(withdrawn.Start-1).Tally.PublicKey)
	if err != nil || tally.PublicKey == n.Key.Public() || n.HasStarted() || findUnresponsiveMajority(view.own, view.siblings) == nil {
		return false
	}
	id := protocol.CommandID{Record: networkRecord, Value: slices.Max(view.CommandIDs)}
	request := &protocol.CommandIDRequest{Collector: n.Key.Public(), IDs: []protocol.CommandID{id.Sign(n.Key)}}
	var slots []int
	for _, a := range askNodes[protocol.CommandIDResponse](n, tally, request) {
		if a.err == nil {
			slots = append(slots, a.slot)
		}
	}
	return canSignRound(tally, slots)
}

// askTally fails if a node of the tally has committed a successor of decision.Generations, or is committing decision.Endorsed.
func (n *Node) askTally(decision succession.Decision) (hasMajority bool, _ error) {
	tally, err := n.resolveCollector(decision.Generations, decision.Generations.GetLatest().Tally.PublicKey)
	if err != nil {
		return false, err
	}
	number := len(decision.Generations) + 1
	answers := n.askForNetwork(tally)
	for _, response := range listResponses(answers) {
		wasCommitted := decision.Endorsed != nil && slices.Contains(response.CommittedDigests, decision.Endorsed.ComputeDigest())
		if wasCommitted || len(succession.AppendCommitted(decision.Generations, response.Generations)) >= number {
			return false, succession.NewCommittedError(number)
		} else if response.Decision.Endorses(decision.Endorsed) {
			return false, fmt.Errorf("the withdrawal is stored, but the tally is endorsing generation %d: repeat this command later", number)
		}
	}
	return findUnresponsiveMajority(tally, answers) == nil, nil
}
