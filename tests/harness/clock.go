package harness

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// A Go process reads the wall clock from the vDSO, which no namespace or preloaded library changes. So a
// node with a wrong clock runs a build of the unchanged kalcount command whose time.Now adds an offset.

const clockFileVariable = "KALCOUNT_TEST_CLOCK_FILE"

const clockReading = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"

// clockOffsetSource is added to package time. It maps the clock file, which holds the offset in seconds.
const clockOffsetSource = `package time

import (
	"syscall"
	"unsafe"
)

var clockOffset = func() *int64 {
	path, _ := syscall.Getenv("` + clockFileVariable + `")
	descriptor, _ := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	mapping, err := syscall.Mmap(descriptor, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return new(int64)
	}
	return (*int64)(unsafe.Pointer(&mapping[0]))
}()
`

// BuildClockBinary returns the path of the kalcount command with a settable clock. Its first call, which
// must follow GetBinaries, compiles the standard library too unless that is in the build cache.
var BuildClockBinary = sync.OnceValues(func() (string, error) {
	output, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOROOT: %w", err)
	}
	packageDirectory := filepath.Join(strings.TrimSpace(string(output)), "src", "time")
	source, err := os.ReadFile(filepath.Join(packageDirectory, "time.go"))
	if err != nil {
		return "", err
	}
	if !bytes.Contains(source, []byte(clockReading)) {
		return "", fmt.Errorf("time.go in %s lacks %q", packageDirectory, clockReading)
	}
	contents := map[string][]byte{
		filepath.Join(packageDirectory, "time.go"):   bytes.Replace(source, []byte(clockReading), []byte(clockReading+"\tsec += *clockOffset\n"), 1),
		filepath.Join(packageDirectory, "offset.go"): []byte(clockOffsetSource),
	}
	err = addBootOverlay(contents)
	replacements := map[string]string{}
	for path, content := range contents {
		replacements[path] = filepath.Join(binaryDirectory, filepath.Base(path))
		err = errors.Join(err, os.WriteFile(replacements[path], content, 0o600))
	}
	overlay, encodingError := json.Marshal(map[string]any{"Replace": replacements})
	overlayFile := filepath.Join(binaryDirectory, "overlay.json")
	binaryFile := filepath.Join(binaryDirectory, "kalcount-clock")
	return binaryFile, errors.Join(err, encodingError, os.WriteFile(overlayFile, overlay, 0o600),
		runBuild("-overlay", overlayFile, "-o", binaryFile, "./cmd/kalcount"))
})

func (n *Node) getClockFile() string { return n.Directory + ".clock" }

// EnableClockOffset prepares a node that has not been started for SetClockOffset.
func (n *Node) EnableClockOffset() (err error) {
	n.binary, err = BuildClockBinary()
	return errors.Join(err, os.WriteFile(n.getClockFile(), make([]byte, 8), 0o600))
}

// SetClockOffset steps the node's wall clock to the true time plus offset, in whole seconds. The
// monotonic clock is not affected, and the offset outlasts restarts.
func (n *Node) SetClockOffset(offset time.Duration) error {
	file, err := os.OpenFile(n.getClockFile(), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	n.clockOffset.Store(int64(offset))
	return errors.Join(binary.Write(file, binary.NativeEndian, int64(offset/time.Second)), file.Close())
}

// GetClockOffset returns the latest value of SetClockOffset.
func (n *Node) GetClockOffset() time.Duration { return time.Duration(n.clockOffset.Load()) }
