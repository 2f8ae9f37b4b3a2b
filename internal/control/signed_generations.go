package control

import (
	"fmt"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/succession"
)

// A restore can lose a successor that the operator has installed without every endorsement. A result with this collector's signature
// proves that installation, which is final. No other collector can forge it.

// listSignedGenerations returns remote up to the generation of the round at the Unix time result, if that extends known and lists
// this collector. Otherwise it returns nil.
func (n *Node) listSignedGenerations(known, remote network.Generations, result int64) network.Generations {
	signed := succession.FindExtensiblePrefix(remote, succession.Progress{Result: result})
	if commonCount := known.CountCommonGenerations(signed); commonCount == 0 || commonCount == len(signed) || !signed.GetLatest().HasCollector(n.Key.Public()) {
		return nil
	}
	return signed
}

// copySignedGenerations installs the generations of source up to that of its latest result, once it has verified that result.
// They replace a successor without a certificate, which a backup can have.
func (n *Node) copySignedGenerations(source networkAnswer) (hasUnprovenResult bool, _ error) {
	files, err := n.LoadNetwork()
	if err != nil || n.listSignedGenerations(files.Generations, n.removeForeignMoves(&files, source.response.Generations), source.response.Progress.Result) == nil {
		return false, err
	}
	signed := n.listSignedGenerations(files.Generations, source.response.Generations, n.fetchLatestResult(source.response.Generations, source.node))
	if signed == nil {
		return true, nil
	}
	return false, n.updateNetwork(func(files *NetworkFiles) error {
		return n.adoptGenerations(files, n.removeForeignMoves(files, signed))
	})
}

// checkMissedGenerations refuses a generation list that contradicts a generation which this node lacks, and in which this collector
// has signed a result.
func (n *Node) checkMissedGenerations(view networkView, generations network.Generations) error {
	for _, a := range n.askEndpointsForNetwork(n.listPresentEndpoints(view.Generations), probeTimeout) {
		isContradicted := func(result int64) bool {
			signed := n.listSignedGenerations(view.Generations, a.response.Generations, result)
			return signed != nil && succession.CheckCertificates(signed, generations, succession.Progress{Certificate: result}) != nil
		}
		if a.err == nil && isContradicted(a.response.Progress.Result) && isContradicted(n.fetchLatestResult(a.response.Generations, a.node)) {
			return fmt.Errorf("%s has results of a generation that this node's network file lacks: run kalcount network install on the current file first", a.node.Name)
		}
	}
	return nil
}

// restoreCertifiedGenerations appends the generations with a certificate that the network file has lost. The ledger can receive one
// between a withdrawal and its reload. It then keeps that generation, and the node would not start with the file.
func (r *Replicator) restoreCertifiedGenerations() error {
	loaded, inForce := r.Ledger.GetEnvironment().GetSettings().Generations, r.Ledger.GetGenerations()
	if len(loaded) >= len(inForce) {
		return nil
	}
	certified := succession.FindExtensiblePrefix(inForce, succession.Progress{Result: r.Ledger.GetProgress().Certificate})
	if len(loaded) >= len(certified) || loaded.CountCommonGenerations(certified) < len(loaded) {
		return nil
	}
	return r.updateNetwork(func(files *NetworkFiles) error { return r.extendGenerations(files, certified) })
}
