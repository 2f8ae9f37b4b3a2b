package supervisor

import (
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/testnet/control"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// drawLies returns control.Conditions.Lies for the active faults. The caller holds the mutex of p.
func (p *process) drawLies() map[int][][]byte {
	lies := map[int][][]byte{}
	for _, fault := range p.active {
		if fault.Action != workload.Lie {
			continue
		}
		for _, index := range p.indexes {
			lie := p.run.plan.DrawLie(fault, index)
			keySeed := p.run.layout.DeriveKey(workload.FormatRelayName(index))
			lies[index] = append(lies[index], codec.Encode(control.Lie{Shape: lie.GetShape(), Vector: lie.Bytes(), KeySeed: keySeed}))
		}
	}
	return lies
}
