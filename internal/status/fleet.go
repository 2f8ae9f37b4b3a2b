package status

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/roster"
)

// NodeReport is the report of the node that Config, a path, configures.
type NodeReport struct {
	Config string  `json:"config"`
	Status *Report `json:"status"`
}

// Fleet holds the reports of the nodes in one directory, in the order of their paths.
type Fleet []NodeReport

// FetchFleet asks each node whose directory is the given one or directly in it. A node whose configuration or socket cannot be
// read gets a report with that problem.
func FetchFleet(ctx context.Context, directory string) (Fleet, error) {
	paths, err := listConfigPaths(directory)
	if err != nil {
		return nil, err
	}
	fleet := make(Fleet, len(paths))
	var requests sync.WaitGroup
	for index, path := range paths {
		requests.Go(func() { fleet[index] = NodeReport{path, fetchByPath(ctx, path)} })
	}
	requests.Wait()
	return fleet, nil
}

func listConfigPaths(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	paths := []string{filepath.Join(directory, config.FileName)}
	for _, entry := range entries {
		if name := entry.Name(); name[0] != '.' && name != "lost+found" {
			paths = append(paths, filepath.Join(directory, name, config.FileName))
		}
	}
	paths = slices.DeleteFunc(paths, func(path string) bool {
		_, err := os.Lstat(path)
		return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
	})
	if len(paths) == 0 {
		return nil, fmt.Errorf("neither %s nor a directory in it has a %s", directory, config.FileName)
	}
	slices.SortFunc(paths, roster.CompareNames)
	return paths, nil
}

func fetchByPath(ctx context.Context, path string) (report *Report) {
	cfg, err := config.Load(path)
	if err == nil {
		report, err = Fetch(ctx, cfg)
	}
	if err != nil {
		problem := node.Problem{Kind: node.SettingsInvalid, Description: err.Error(), Action: "correct the file, or its permissions"}
		return &Report{Health: node.Health{Headline: "The node's status is unknown.", Problems: []node.Problem{problem}}}
	}
	return report
}

// CheckHealth returns an error if the node has a problem.
func (r *Report) CheckHealth() error {
	if len(r.Problems) > 0 {
		return fmt.Errorf("the %s needs attention", r.Role)
	}
	return nil
}

// CheckHealth returns an error if any node has a problem.
func (f Fleet) CheckHealth() error {
	if count := f.countUnhealthyNodes(); count > 0 {
		return fmt.Errorf("%d of %d nodes need attention", count, len(f))
	}
	return nil
}

func (f Fleet) countUnhealthyNodes() (count int) {
	for _, report := range f {
		if report.Status.CheckHealth() != nil {
			count++
		}
	}
	return count
}

// WriteText writes the number of nodes with a problem, and then each node's headline and problems.
func (f Fleet) WriteText(output io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%d of %d nodes have a problem.\n\n", f.countUnhealthyNodes(), len(f))
	for _, report := range f {
		fmt.Fprintf(&text, "%s: %s\n", filepath.Dir(report.Config), report.Status.Headline)
		for _, problem := range report.Status.Problems {
			fmt.Fprintf(&text, "  Problem (%s): %s\n    Action: %s\n", problem.Kind, problem.Description, problem.Action)
		}
	}
	_, err := io.WriteString(output, text.String())
	return err
}
