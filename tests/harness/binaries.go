// Package harness runs loopback networks of the kalcount binary for black-box tests. It imports no
// package of the product: it uses only the commands, their files and the public HTTP API.
package harness

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// Binaries holds the paths of the built commands.
type Binaries struct {
	Kalcount string
	Testnet  string
}

var (
	moduleDirectory string
	binaryDirectory string
	buildOnce       = sync.OnceValues(buildBinaries)
)

// RunMain runs the tests and then removes the binaries. Call it from TestMain.
func RunMain(m *testing.M) int {
	defer func() { _ = os.RemoveAll(binaryDirectory) }()
	return m.Run()
}

// GetBinaries builds the commands on its first call in a test process.
func GetBinaries(t testing.TB) Binaries {
	t.Helper()
	binaries, err := buildOnce()
	if err != nil {
		t.Fatal(err)
	}
	return binaries
}

func buildBinaries() (Binaries, error) {
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return Binaries{}, fmt.Errorf("find the module directory: %w", err)
	}
	moduleDirectory = strings.TrimSpace(string(output))
	if err := trackSources(); err != nil {
		return Binaries{}, err
	}
	binaryDirectory, err = os.MkdirTemp("", "kalcount-bin-")
	if err != nil {
		return Binaries{}, err
	}
	if err := runBuild("-o", binaryDirectory, "./cmd/kalcount", "./cmd/kalcount-testnet"); err != nil {
		return Binaries{}, err
	}
	return Binaries{
		Kalcount: filepath.Join(binaryDirectory, "kalcount"),
		Testnet:  filepath.Join(binaryDirectory, "kalcount-testnet"),
	}, nil
}

func runBuild(arguments ...string) error {
	build := exec.Command("go", append([]string{"build", "-buildvcs=false"}, arguments...)...)
	build.Dir = moduleDirectory
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	return nil
}

// trackSources lists the product's directories. The go command then invalidates a cached test
// result when a file in them changes, although the test imports none of them.
func trackSources() error {
	for _, name := range []string{"client", "cmd", "internal"} {
		err := filepath.WalkDir(filepath.Join(moduleDirectory, name), func(_ string, _ fs.DirEntry, err error) error {
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
