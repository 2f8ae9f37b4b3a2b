package installed

import (
	"fmt"
	"io"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
)

// DropPendingDecisions ends the pending approvals and the pending endorsement of a restored collector, and names them on output.
// Nothing else uses the directory yet.
func (d Directory) DropPendingDecisions(output io.Writer, now time.Time) error {
	const advice = "If status reports it as missing, and you have not withdrawn it, repeat it."
	networkFiles, err := d.LoadNetwork()
	if err != nil {
		return err
	}
	for _, kind := range approval.Kinds {
		files, err := d.LoadApprovedFiles(kind)
		if err != nil {
			return err
		} else if len(files.Log) == 0 {
			continue
		}
		isValid := func(digest codec.Digest) bool {
			_, _, err := files.LoadFile(digest)
			return err == nil
		}
		for _, digest := range files.DropPending(d.config.NodeIndex, now, len(networkFiles.Generations) == 1, isValid) {
			fmt.Fprintf(output, "Dropped the pending approval of %s, digest %.12s. %s\n", d.GetTextPath(kind, digest), digest, advice)
		}
		if err := files.Save(codec.Digest{}, nil); err != nil {
			return err
		}
	}
	if !networkFiles.DropPendingEndorsement() {
		return nil
	}
	fmt.Fprintf(output, "Dropped the pending endorsement of a successor. %s\n", advice)
	return d.SaveNetworkRecord(networkFiles.Record)
}
