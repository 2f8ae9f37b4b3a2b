package failpoint

import (
	"bytes"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/control"
	"github.com/kalvane/kalcount/internal/vector"
)

// addLies returns report with each lie of this relay, and with a new signature if there is one.
func (n *Node) addLies(report *protocol.Report) *protocol.Report {
	shape, _ := n.shape.Load().(vector.Shape)
	for _, encoded := range n.injector.conditions.Load().Lies[n.relayIndex] {
		var lie control.Lie
		if err := codec.Decode(encoded, &lie); err != nil {
			panic(err) // The supervisor has encoded it.
		}
		masked, maskedErr := vector.FromBytes(shape, bytes.Clone(report.Vector))
		added, addedErr := vector.FromBytes(lie.Shape, lie.Vector)
		if maskedErr != nil || addedErr != nil {
			continue // The report is from an earlier run of the relay.
		}
		masked.Add(added)
		round := protocol.Round{Scope: protocol.NewScope(n.injector.settings.Generations, report.Round)}
		report = round.SignReport(identity.NewPrivateKey(lie.KeySeed), report.Enrollment, masked.Bytes())
	}
	return report
}
