package worker

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	lockFlags  = unix.MCL_CURRENT | unix.MCL_FUTURE | unix.MCL_ONFAULT
	swapAdvice = "raise the limit on locked memory (ulimit -l unlimited, or docker run --ulimit memlock=-1), " +
		"start the keeper with systemd-run --user --scope -p MemorySwapMax=0, or turn swap off or encrypt it"
)

func findUnencryptedSwap() string {
	return searchSwapAreas(os.DirFS("/"), func(name string) (device string) {
		var status unix.Stat_t
		if unix.Stat(name, &status) != nil {
			return ""
		}
		number := status.Dev
		if status.Mode&unix.S_IFMT == unix.S_IFBLK {
			number = status.Rdev
		}
		return fmt.Sprintf("%d:%d", unix.Major(number), unix.Minor(number))
	})
}

// searchSwapAreas returns the first swap area that this process can use, and that is not known to be in memory or encrypted.
// findDevice returns the major and minor number of the device that holds a swap area, or "".
func searchSwapAreas(root fs.FS, findDevice func(name string) string) string {
	if hasSwapLimitOfZero(root) {
		return ""
	}
	areas, _ := fs.ReadFile(root, "proc/swaps") // A kernel without swap has no such file.
	for line := range strings.Lines(string(areas)) {
		name, _, _ := strings.Cut(line, " ")
		if !strings.HasPrefix(name, "/") || strings.HasPrefix(path.Base(name), "zram") {
			continue
		}
		if device := findDevice(name); device == "" || !isEncrypted(root, "sys/dev/block/"+device) {
			return name
		}
	}
	return ""
}

// hasSwapLimitOfZero checks the cgroup of this process and its ancestors, in cgroup v2.
func hasSwapLimitOfZero(root fs.FS) bool {
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		group, isUnified := strings.CutPrefix(strings.TrimSpace(line), "0::")
		for directory := path.Join("sys/fs/cgroup", group); isUnified && strings.HasPrefix(directory, "sys/fs/cgroup"); directory = path.Dir(directory) {
			if limit, _ := fs.ReadFile(root, directory+"/memory.swap.max"); strings.TrimSpace(string(limit)) == "0" {
				return true
			}
		}
	}
	return false
}

// isEncrypted reports whether the block device with the given directory in sysfs is one of dm-crypt, or lies wholly on such devices.
func isEncrypted(root fs.FS, directory string) bool {
	if id, _ := fs.ReadFile(root, directory+"/dm/uuid"); strings.HasPrefix(string(id), "CRYPT-LUKS") || strings.HasPrefix(string(id), "CRYPT-PLAIN") {
		return true
	}
	lower, _ := fs.ReadDir(root, directory+"/slaves")
	return len(lower) > 0 && !slices.ContainsFunc(lower, func(entry fs.DirEntry) bool { return !isEncrypted(root, directory+"/slaves/"+entry.Name()) })
}
