package control

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/succession"
)

// Install makes chain the collector's, whether it is endorsed or not. A chain that ends before the successor that the
// collector has endorsed withdraws that endorsement.
func (n *Node) Install(chain network.Chain) error {
	view, err := n.readNetwork()
	if err != nil {
		return err
	}
	if view.Chain != nil {
		if err := n.checkInstallation(view, chain); err != nil {
			return err
		}
	}
	decision := view.Decision
	decision.Chain = chain
	if decision.ExtendsChain(chain) {
		return n.withdrawEndorsement(view, decision)
	}
	isWithdrawal := view.Chain.CountCommonGenerations(chain) < len(view.Chain)
	if decision.Endorsed != nil && chain.At(decision.Endorsed.Start).ComputeDigest() != decision.Endorsed.ComputeDigest() {
		decision = succession.Decision{Chain: chain}
		isWithdrawal = true
	}
	keepsGenerations := len(view.Chain) == len(chain) && !isWithdrawal
	if err := n.storeDecision(&view, decision); err != nil {
		return err
	}
	if err := n.waitForDecision(view, isWithdrawal); err != nil || !keepsGenerations {
		return err
	}
	// The operator may mean to withdraw an endorsement that a restore has lost.
	_, err = n.askTally(succession.Decision{Chain: chain})
	return err
}

func (n *Node) checkInstallation(view networkView, chain network.Chain) error {
	if err := cmp.Or(succession.CheckReplacement(view.GetEndorsedChain(), chain), n.checkCertificates(view, chain)); err != nil {
		return err
	}
	commonCount := view.Chain.CountCommonGenerations(chain)
	// The tally has checked the start of a committed successor.
	if commonCount == len(chain) || chain.IsCommitted(commonCount) {
		return nil
	}
	progress, err := n.readProgress(view, chain[:commonCount])
	return cmp.Or(err, succession.CheckStart(chain[commonCount], progress.Descriptor))
}

// withdrawEndorsement stores the withdrawal at a majority, and then reads a majority of the tally's nodes. commitSuccessor
// does the converse, so of two concurrent commands at least one sees the other, and fails.
func (n *Node) withdrawEndorsement(view networkView, decision succession.Decision) error {
	isTally := decision.Chain.GetLatest().Tally.PublicKey == n.Key.Public()
	for _, sibling := range view.siblings {
		if isTally && sibling.err != nil {
			return fmt.Errorf("node %d (%s) does not answer, and may have committed the successor: start or replace it first",
				sibling.slot, sibling.node.Address)
		}
	}
	decision.IsWithdrawn = true
	if err := n.storeDecision(&view, decision); err != nil {
		return err
	}
	if err := n.waitForDecision(view, true); err != nil {
		return err
	}
	if !isTally {
		if hasMajority, err := n.askTally(decision); err != nil || !hasMajority {
			return cmp.Or(err, errors.New("the withdrawal is stored, but the tally may have endorsed the successor, "+
				"and no majority of its nodes answers: repeat this command once one does"))
		}
	}
	if err := n.storeDecision(&view, succession.Decision{Chain: decision.Chain}); err != nil {
		return err
	}
	return n.waitForDecision(view, true)
}

// askTally fails if a node of the tally has committed a successor of decision.Chain, or is committing decision.Endorsed.
func (n *Node) askTally(decision succession.Decision) (hasMajority bool, _ error) {
	tally, err := n.resolveCollector(decision.Chain, decision.Chain.GetLatest().Tally.PublicKey)
	if err != nil {
		return false, err
	}
	number := len(decision.Chain) + 1
	answers := n.askForNetwork(tally)
	for _, response := range listResponses(answers) {
		wasCommitted := decision.Endorsed != nil && slices.Contains(response.CommittedDigests, decision.Endorsed.ComputeDigest())
		if wasCommitted || len(succession.AppendCommitted(decision.Chain, response.Chain)) >= number {
			return false, succession.NewCommittedError(number)
		} else if response.Decision.Endorses(decision.Endorsed) {
			return false, fmt.Errorf("the withdrawal is stored, but the tally is endorsing generation %d: repeat this command later", number)
		}
	}
	return findUnresponsiveMajority(tally, answers) == nil, nil
}
