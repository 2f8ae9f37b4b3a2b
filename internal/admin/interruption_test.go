package admin

import (
	"context"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/storage"
)

// creatingCommands create output at a path. cfg is a keeper.
var creatingCommands = map[string]func(cfg *config.Config, path string) error{
	"init": func(_ *config.Config, path string) error {
		_, err := CreateCollector(CollectorOptions{Role: config.Keeper, Directory: path, Addresses: []string{"127.0.0.10:1"}})
		return err
	},
	"node add": func(cfg *config.Config, path string) error {
		return AddNode(context.Background(), io.Discard, cfg, NodeOptions{Directory: path, Address: "127.0.0.10:1"})
	},
	"network create": func(_ *config.Config, path string) error {
		return CreateNetwork(io.Discard, path, "kalvane", buildEntries("a.example:1", "b.example:1", "c.example:1"))
	},
	"network export": func(cfg *config.Config, path string) error {
		return ExportNetwork(context.Background(), io.Discard, cfg, path)
	},
	"init relay --count": func(cfg *config.Config, path string) error {
		_, err := CreateRelays(RelayOptions{Directory: strings.TrimSuffix(path, "-3"), NetworkPath: cfg.Network, Operator: "alice", Count: 3})
		return err
	},
	"node replace": func(cfg *config.Config, path string) error {
		return ReplaceNode(context.Background(), io.Discard, cfg, 1, NodeOptions{Directory: path, Address: "127.0.0.11:1"})
	},
	"keygen": func(_ *config.Config, path string) error {
		_, err := installed.GenerateKey(path)
		return err
	},
}

// outputName is also that of the last directory of init relay --count 3.
const outputName = "output-3"

// createCommandNode returns the keeper that one of creatingCommands needs.
func createCommandNode(t *testing.T, commandName string) *config.Config {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	switch commandName {
	case "node replace":
		addSibling(t, cfg)
	case "network export":
		own := configtest.NewGenerations().GetLatest().Keepers[0]
		nodes := []node.CollectorNodes{{PublicKey: own.PublicKey, Addresses: own.ListAddresses()}}
		serveReport(t, cfg, &status.Report{Health: node.Health{Nodes: nodes}})
	}
	return cfg
}

func listTree(t *testing.T, root string) (names []string) {
	assert.RequireNoError(t, fs.WalkDir(os.DirFS(root), ".", func(name string, _ fs.DirEntry, err error) error {
		names = append(names, name)
		return err
	}))
	return names
}

// TestKilledCommandLeavesWholeOutputOrNone runs each command in a child process, which is killed at one sync after another.
func TestKilledCommandLeavesWholeOutputOrNone(t *testing.T) {
	const commandVariable, configVariable, outputVariable, syncVariable = "KALCOUNT_TEST_COMMAND", "KALCOUNT_TEST_CONFIG", "KALCOUNT_TEST_OUTPUT", "KALCOUNT_TEST_SYNC_COUNT"
	if command := creatingCommands[os.Getenv(commandVariable)]; command != nil {
		syncCount, _ := strconv.Atoi(os.Getenv(syncVariable))
		storage.SyncDirectory = func(string) error {
			if syncCount--; syncCount < 0 {
				return syscall.Kill(os.Getpid(), syscall.SIGKILL)
			}
			return nil
		}
		cfg, err := config.Load(os.Getenv(configVariable))
		assert.RequireNoError(t, err)
		assert.RequireNoError(t, command(cfg, os.Getenv(outputVariable)))
		return
	}
	for name, command := range creatingCommands {
		reference := t.TempDir()
		assert.RequireNoError(t, command(createCommandNode(t, name), reference+"/"+outputName))
		for syncCount, isKilled := 0, true; isKilled; syncCount++ {
			cfg := createCommandNode(t, name)
			parent := t.TempDir()
			path := filepath.Join(parent, outputName)
			child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
			child.Env = append(os.Environ(), commandVariable+"="+name, configVariable+"="+cfg.Path, outputVariable+"="+path, syncVariable+"="+strconv.Itoa(syncCount))
			output, err := child.CombinedOutput()
			if isKilled = child.ProcessState.ExitCode() < 0; err != nil && !isKilled {
				t.Fatalf("%s: %v: %s", name, err, output)
			}
			if installed.IsMissing(path) {
				assert.RequireNoError(t, command(cfg, path))
			}
			if actual, expected := listTree(t, parent), listTree(t, reference); !slices.Equal(actual, expected) {
				t.Fatalf("%s, killed at sync %d and repeated if it left no output, has created %q, expected %q", name, syncCount, actual, expected)
			}
		}
	}
}

func TestFileGetsItsNameOnlyWhenComplete(t *testing.T) {
	path := t.TempDir() + "/output"
	err := storage.CreateFileWith(path, 0o600, func(io.Writer) error {
		if !installed.IsMissing(path) {
			t.Error("the file exists before its content")
		}
		configtest.WriteFile(t, path, "concurrent")
		return nil
	})
	assert.ExpectError(t, err, "file exists")
	assert.ExpectText(t, configtest.ReadFile(t, path), "concurrent")
}
