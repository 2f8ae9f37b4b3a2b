package admin

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
)

// siblingCopyTimeout covers a reload and a sibling's poll, with the largest roster. Tests shorten it.
var siblingCopyTimeout = 20 * time.Second

var errNotCopied = errors.New("is stored at this node, but is missing")

// waitForCopies waits until hasCopy holds for each other node of the collector that answers, and fails if it does not after
// siblingCopyTimeout. It also fails if the nodes that do not answer suffice to sign a round. subject names what they copy.
func waitForCopies(output io.Writer, cfg *config.Config, subject string, hasCopy func(identity.PrivateKey, network.Collector) (bool, error)) error {
	addresses, errs, err := callSiblings(cfg, func(key identity.PrivateKey, sibling network.Collector) error {
		for start := time.Now(); ; time.Sleep(probeRetryInterval) {
			if isCopied, err := hasCopy(key, sibling); err != nil || isCopied {
				return err
			} else if time.Since(start) >= siblingCopyTimeout {
				return errNotCopied
			}
		}
	})
	if err != nil {
		return fmt.Errorf("the %s is stored, but any other node of this collector copies it only after a correction: %w", subject, err)
	}
	usableCount := network.CountUsableNodes(len(addresses))
	var lacking, unreachable []string
	for slot, err := range errs {
		if errors.Is(err, errNotCopied) {
			lacking = append(lacking, addresses[slot])
		} else if err != nil {
			fmt.Fprintf(output, "Node %d (%s) does not answer, and keeps its earlier %ss until it reaches a node that has this one.\n", slot, addresses[slot], subject)
			if slot < usableCount {
				unreachable = append(unreachable, addresses[slot])
			}
		}
	}
	if len(lacking) > 0 {
		return fmt.Errorf("the %s %w at %q after %s, so rounds may go by the earlier ones. Nodes copy only from a node that runs, has valid settings and is not replaced: repeat the command at one of those", subject, errNotCopied, lacking, siblingCopyTimeout)
	} else if len(unreachable) >= node.ComputeMajority(usableCount) && installed.Open(cfg).HasStarted() {
		return fmt.Errorf("the %s is stored at this node, but %q do not answer and can sign rounds without it: repeat the command once they answer, or run it there", subject, unreachable)
	}
	return nil
}
