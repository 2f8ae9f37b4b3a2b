package audit

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/audit/projection"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Export is a collector's signed Record with the sums of one statistic or distinct count. It is secret.
type Export struct {
	Record    Record             `cbor:"record"`
	Collector identity.PublicKey `cbor:"collector"`
	Signature protocol.Signature `cbor:"signature"`
}

// FindSums returns the sums of the statistic or distinct count with the given name.
func (r *Record) FindSums(name string) (*GroupSums, error) {
	var names []string
	for index, sums := range r.Sums {
		if sums.Name == name && sums.Omission != "" {
			return nil, fmt.Errorf("%s cannot be audited: %s", name, sums.Omission)
		} else if sums.Name == name {
			return &r.Sums[index], nil
		}
		names = append(names, sums.Name)
	}
	return nil, fmt.Errorf("%.128q is not audited (kalcount plan says why), expected one of %s", name, strings.Join(names, ", "))
}

// SignExport returns the export of sums, a result of FindSums.
func (r *Record) SignExport(scope protocol.Scope, key identity.PrivateKey, sums *GroupSums) *Export {
	export := &Export{Record: Record{Proposal: r.Proposal, Nonces: r.Nonces, Sums: []GroupSums{*sums}}, Collector: key.Public()}
	export.Signature = scope.SignAuditExport(key, codec.HashValue(&export.Record))
	return export
}

// VerifyExport decodes an export, and checks that one of the round's collectors has signed it for this result.
func (r *Round) VerifyExport(data []byte) (*Export, error) {
	export := new(Export)
	if codec.Decode(data, export) != nil || len(export.Record.Sums) != 1 {
		return nil, errors.New("not a file of kalcount audit export")
	}
	collectors := r.Network.ListCollectors()
	index := slices.IndexFunc(collectors, func(collector network.Collector) bool { return collector.PublicKey == export.Collector })
	if index < 0 || export.Record.Proposal != r.Proposal.ComputeDigest() {
		return nil, fmt.Errorf("the export is not for the result of round %s", r.ID)
	}
	return export, r.VerifyAuditExport(collectors[index], codec.HashValue(&export.Record), export.Signature)
}

// Combine cancels the masks in the verified exports of all collectors, and judges the relays.
func (r *Round) Combine(exports []*Export, options Options) (*Report, error) {
	exports, err := r.orderExports(exports)
	if err != nil {
		return nil, err
	}
	name := exports[0].Record.Sums[0].Name
	index := slices.IndexFunc(r.AuditTargets, func(target projection.Target) bool { return target.Name == name })
	if index < 0 {
		return nil, fmt.Errorf("round %s does not audit %.128q", r.ID, name)
	}
	target := &r.AuditTargets[index]
	p, err := r.drawPartitions(target.Role, exports[0].Record.Nonces)
	if err != nil {
		return nil, err
	}
	opened := p.newSums(target)
	for collectorIndex, export := range exports {
		sums := &export.Record.Sums[0]
		if len(sums.Groups) != len(opened) {
			return nil, fmt.Errorf("the export of %s has %d groups, expected %d", r.Network.ListCollectors()[collectorIndex].Name, len(sums.Groups), len(opened))
		}
		for group, words := range sums.Groups {
			if len(words) == len(opened[group]) {
				target.AddWords(opened[group], words, collectorIndex > 0)
			} else {
				opened[group] = nil
			}
		}
	}
	return r.computeVerdicts(target, p, opened, options), nil
}

// orderExports returns the first export of each collector, the tally's first.
func (r *Round) orderExports(exports []*Export) (ordered []*Export, _ error) {
	for _, export := range exports {
		if name, first := export.Record.Sums[0].Name, exports[0].Record.Sums[0].Name; name != first {
			return nil, fmt.Errorf("the exports are of %.128q and of %.128q: combine one statistic at a time", first, name)
		}
	}
	var missing []string
	for _, collector := range r.Network.ListCollectors() {
		if index := slices.IndexFunc(exports, func(export *Export) bool { return export.Collector == collector.PublicKey }); index >= 0 {
			ordered = append(ordered, exports[index])
		} else {
			missing = append(missing, collector.Name)
		}
	}
	if len(missing) > 0 {
		return nil, fmt.Errorf("an audit needs every collector's export, and lacks that of %s", strings.Join(missing, ", "))
	}
	return ordered, nil
}
