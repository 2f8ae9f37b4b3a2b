package logfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// maxLinkCount bounds the symbolic links of one path, as the kernel does.
const maxLinkCount = 40

// directoryEntry is a name in the directory at a path.
type directoryEntry struct{ directory, name string }

// resolvedPath is the result of following a path's symbolic links.
type resolvedPath struct {
	// target is the log. If its directory is missing, target.directory is the last one that exists, and target.name has a slash.
	target directoryEntry
	// steps are the directories and links whose replacement changes target, and the first missing directory.
	steps []directoryEntry
}

// resolvePath follows the symbolic links of path. Unlike filepath.EvalSymlinks, it accepts a missing file or directory.
func resolvePath(path string) (resolved resolvedPath, err error) {
	directory, rest := ".", path
	for linkCount := 0; linkCount <= maxLinkCount; {
		if filepath.IsAbs(rest) {
			directory = "/"
		}
		name, following, _ := strings.Cut(strings.TrimLeft(rest, "/"), "/")
		entry, entryPath := directoryEntry{directory, name}, filepath.Join(directory, name)
		rest = strings.TrimLeft(following, "/")
		info, err := os.Lstat(entryPath)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return resolved, err
		}
		isLink := err == nil && info.Mode().Type() == fs.ModeSymlink
		if rest != "" || isLink {
			resolved.steps = append(resolved.steps, entry)
		}
		if err != nil || (rest == "" && !isLink) {
			resolved.target = directoryEntry{directory, filepath.Join(name, rest)}
			return resolved, nil
		}
		if isLink && (rest == "" || !isProcessLink(entryPath)) {
			destination, err := os.Readlink(entryPath)
			if err != nil { // The link has just been removed or replaced.
				destination = name
			}
			rest, linkCount = strings.TrimSuffix(destination+"/"+rest, "/"), linkCount+1
		} else {
			directory = entryPath
		}
	}
	return resolved, &fs.PathError{Op: "open", Path: path, Err: syscall.ELOOP}
}

// isProcessLink reports whether a link leads into another process's view of the file system, which its text does not name.
func isProcessLink(path string) bool {
	isMatch, _ := filepath.Match("/proc/*/root", path) // The pattern is valid.
	return isMatch
}
