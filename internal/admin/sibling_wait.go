package admin

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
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
	} else if len(unreachable) >= node.ComputeMajority(usableCount) && !precedesFirstStart(cfg) {
		return fmt.Errorf("the %s is stored at this node, but %q do not answer and can sign rounds without it: repeat the command once they answer, or run it there", subject, unreachable)
	}
	return nil
}

// precedesFirstStart reports whether the node is stopped, and has had no round since init or restore. Its siblings are
// then created after the command. See journal/bugs/withdrawal-before-first-start.md.
func precedesFirstStart(cfg *config.Config) bool {
	return isMissing(cfg.GetStatusSocket()) && isMissing(filepath.Join(cfg.StateDirectory, ledger.FilesInUseName))
}

// WaitForNetworkCopies is waitForCopies for the latest command that has written the network file of a collector.
func WaitForNetworkCopies(output io.Writer, cfg *config.Config) error {
	if cfg.Role == config.Relay {
		return nil
	}
	revision, err := cfg.LoadNetworkRevision()
	if err != nil {
		return err
	}
	return waitForCopies(output, cfg, "network file", func(key identity.PrivateKey, sibling network.Collector) (bool, error) {
		response, err := callNode(key, sibling)
		return err == nil && response.Revision.Includes(revision.Number), err
	})
}
