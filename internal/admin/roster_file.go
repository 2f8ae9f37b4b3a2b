package admin

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/difference"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/storage"
)

const usualRowBytes = 160

func encodeRoster(r *roster.Roster) ([]byte, error) { return encodeRosterFile(&roster.File{Roster: r}) }

// encodeRosterFile returns a text that reads back as file.Roster.
func encodeRosterFile(file *roster.File) ([]byte, error) {
	var group errgroup.Group
	group.Go(file.Roster.Validate)
	var text bytes.Buffer
	text.Grow(usualRowBytes * len(file.Roster.Relays))
	writeErr := file.WriteCSV(&text)
	if err := cmp.Or(group.Wait(), writeErr); err != nil {
		return nil, err
	}
	if !file.HasExtraContent() {
		return text.Bytes(), nil
	}
	// An extra cell can be valid with the original delimiter only.
	_, err := roster.Parse("the new text", text.Bytes())
	return text.Bytes(), err
}

// RosterEdit names the files of EditRoster.
type RosterEdit struct {
	// OutputPath defaults to Path.
	Path, OutputPath string
	// MayCreate makes a missing file at Path an empty roster.
	MayCreate bool
}

// EditRoster stores the roster that edit returns, with the file's comments and extra columns, and writes the
// differences. Concurrent calls for one file take effect in turn.
func EditRoster(output io.Writer, paths RosterEdit, edit func(*roster.Roster) (*roster.Roster, error)) error {
	outputPath := cmp.Or(paths.OutputPath, paths.Path)
	return withRosterLock(outputPath, func() error { return editRoster(output, paths, outputPath, edit) })
}

func editRoster(output io.Writer, paths RosterEdit, outputPath string, edit func(*roster.Roster) (*roster.Roster, error)) error {
	file, err := roster.LoadFile(paths.Path)
	if paths.MayCreate && errors.Is(err, fs.ErrNotExist) {
		file = &roster.File{Roster: &roster.Roster{}}
		err = nil
	}
	if err != nil {
		return err
	}
	before := file.Roster
	if file.Roster, err = edit(before); err != nil {
		return err
	}
	var differences bytes.Buffer
	var group sync.WaitGroup
	group.Go(func() {
		difference.CompareRosters(difference.Writer{Writer: &differences, IsComplete: true}, before, file.Roster)
	})
	text, err := encodeRosterFile(file)
	group.Wait()
	if err != nil {
		return fmt.Errorf("%s is unchanged: %w", outputPath, err)
	}
	if outputPath == paths.Path {
		// LoadFile has found a roster there.
		err = storage.ReplaceFile(outputPath, text)
	} else {
		err = replaceRosterFile(outputPath, text)
	}
	if err != nil {
		return err
	}
	fmt.Fprint(output, &differences)
	return nil
}

// withRosterLock locks the directory of the file at path, because each edit replaces the file itself.
func withRosterLock(path string, change func() error) error {
	return storage.CallWithFlock(filepath.Dir(storage.ResolveLinks(path)), syscall.LOCK_EX, change)
}

// WriteRoster validates r, which was made from the files at inputPaths, and stores it at path.
func WriteRoster(path string, r *roster.Roster, inputPaths ...string) error {
	text, err := encodeRoster(r)
	if err != nil {
		return fmt.Errorf("%s is unchanged: %w", path, err)
	}
	return withRosterLock(path, func() error { return replaceRosterFile(path, text, inputPaths...) })
}

// replaceRosterFile replaces only an empty file or a roster, and none of inputPaths.
func replaceRosterFile(path string, text []byte, inputPaths ...string) error {
	existing, err := os.Stat(path)
	if err != nil || existing.Size() == 0 {
		return storage.ReplaceFile(path, text)
	}
	for _, inputPath := range inputPaths {
		if input, err := os.Stat(inputPath); err == nil && os.SameFile(existing, input) {
			return fmt.Errorf("--output %s would replace the input %s: name another file", path, inputPath)
		}
	}
	if _, err := roster.Load(path); err != nil {
		// The cause is omitted because it quotes the file, which may be a key.
		return fmt.Errorf("--output %s exists and is not a valid roster: name another file, or delete it", path)
	}
	return storage.ReplaceFile(path, text)
}

// SignRoster writes the roster at path to outputPath, signed by the key at keyPath. networkPath may be empty.
func SignRoster(output io.Writer, path, keyPath, networkPath, outputPath string, now time.Time) error {
	return withRosterLock(outputPath, func() error { return signRoster(output, path, keyPath, networkPath, outputPath, now) })
}

func signRoster(output io.Writer, path, keyPath, networkPath, outputPath string, now time.Time) error {
	file, rosterErr := roster.LoadFile(path)
	key, keyErr := config.LoadKey(keyPath)
	if err := cmp.Or(rosterErr, keyErr); err != nil {
		return err
	}
	inputPaths := []string{keyPath}
	networkDigest := codec.Digest{}
	if networkPath != "" {
		generations, err := config.LoadNetwork(networkPath)
		if err != nil {
			return err
		}
		inputPaths = append(inputPaths, networkPath)
		networkDigest = generations[0].ComputeDigest()
	}
	text, err := file.Roster.Sign(key, now, networkDigest)
	if err != nil {
		return err
	}
	// The signed text is public, so it omits the comments and the extra columns.
	if file.HasExtraContent() {
		inputPaths = append(inputPaths, path)
	}
	if err := replaceRosterFile(outputPath, text, inputPaths...); err != nil {
		return err
	}
	fmt.Fprintf(output, "Signed with the public key %s: %s\n", key.Public(), difference.SummarizeRoster(file.Roster))
	return nil
}
