package supervisor

import (
	"github.com/kalvane/kalcount/internal/testnet/control"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// drawLies returns control.Conditions.Lies for the active faults. The caller holds the mutex of p.
func (p *process) drawLies() map[int][]control.Lie {
	lies := map[int][]control.Lie{}
	for _, fault := range p.active {
		if fault.Action != workload.Lie {
			continue
		}
		for _, index := range p.indexes {
			lie := p.run.plan.DrawLie(fault, index)
			lies[index] = append(lies[index], control.Lie{Shape: lie.GetShape(), Vector: lie.Bytes(), KeySeed: p.run.layout.DeriveKey(workload.FormatRelayName(index))})
		}
	}
	return lies
}
