package installed

import (
	"fmt"
	"io"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/control"
)

// RecoverDecisions lets n, the restored node of this directory, copy the decisions of its siblings, or else reset its own.
func (d Directory) RecoverDecisions(n *control.Node, output io.Writer) error {
	// An invalid edit is ignored from then on, unless the node has no other file.
	if err := d.ImportEdits(func(files *ApprovedFiles) bool { return len(files.Log) > 0 }); err != nil {
		return err
	}
	reset, err := n.ReadSiblingsForRestore()
	if err != nil {
		return err
	}
	return d.WithLock(func() error { return d.ApplyReset(reset, output) })
}

// ApplyReset applies reset, unless it is nil, and names each dropped decision on output. The caller holds the lock.
func (d Directory) ApplyReset(reset *control.Reset, output io.Writer) error {
	if reset == nil {
		return nil
	}
	const advice = "If status reports it as missing, and you have not withdrawn it, repeat it."
	dropped, err := reset.Apply()
	if dropped.HasSiblings {
		fmt.Fprintln(output, "Too few of the collector's nodes answer to rule out a lost withdrawal, "+
			"so whatever is pending ends here, and at each other node once that has copied from this one.")
	}
	for _, kind := range approval.Kinds {
		for _, digest := range dropped.Digests[kind] {
			fmt.Fprintf(output, "Dropped the pending approval of %s, digest %.12s. %s\n", d.GetTextPath(kind, digest), digest, advice)
		}
	}
	if d.config.FollowRoster != nil {
		fmt.Fprintln(output, "This collector follows no further roster until you run kalcount approve on one.")
	}
	if dropped.HasEndorsement {
		fmt.Fprintf(output, "Dropped the pending endorsement of a successor. %s\n", advice)
	}
	for _, generation := range dropped.Generations {
		fmt.Fprintf(output, "Dropped the installation of the successor at %s, digest %.12s, which lacks an endorsement and a result. "+
			"Unless you have withdrawn it, repeat kalcount network install.\n", generation.FormatStart(), generation.ComputeDigest())
	}
	return err
}
