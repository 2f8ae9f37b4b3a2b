package admin

import (
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/storage"
)

// creatingCommands create output at a path. cfg is a keeper.
var creatingCommands = map[string]func(cfg *config.Config, path string) error{
	"init": func(_ *config.Config, path string) error {
		_, err := CreateCollector(CollectorOptions{Role: config.Keeper, Directory: path, Addresses: []string{"127.0.0.10:1"}})
		return err
	},
	"node add": func(cfg *config.Config, path string) error {
		return AddNode(io.Discard, cfg, NodeOptions{Directory: path, Address: "127.0.0.10:1"})
	},
	"keygen": func(_ *config.Config, path string) error {
		_, err := config.GenerateKey(path)
		return err
	},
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
		assert.RequireNoError(t, command(configtest.NewNode(t, config.Keeper, 1), reference+"/output"))
		for syncCount, isKilled := 0, true; isKilled; syncCount++ {
			cfg, parent := configtest.NewNode(t, config.Keeper, 1), t.TempDir()
			path := filepath.Join(parent, "output")
			child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
			child.Env = append(os.Environ(), commandVariable+"="+name, configVariable+"="+cfg.Path, outputVariable+"="+path, syncVariable+"="+strconv.Itoa(syncCount))
			output, err := child.CombinedOutput()
			if isKilled = child.ProcessState.ExitCode() < 0; err != nil && !isKilled {
				t.Fatalf("%s: %v: %s", name, err, output)
			}
			if isMissing(path) {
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
	err := config.CreateFileWith(path, 0o600, func(io.Writer) error {
		if !isMissing(path) {
			t.Error("the file exists before its content")
		}
		configtest.WriteFile(t, path, "concurrent")
		return nil
	})
	assert.ExpectError(t, err, "file exists")
	assert.ExpectText(t, configtest.ReadFile(t, path), "concurrent")
}
