package backup

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/kalvane/kalcount/internal/config"
)

// relocationPrefix starts a comment of a copied configuration, which names a path outside the original directory.
const relocationPrefix = "# Dropped: "

// copiedPath is a setting whose file a copy of the node holds in the default layout.
type copiedPath struct {
	key  string
	path *string
}

func listCopiedPaths(cfg *config.Config) []copiedPath {
	return []copiedPath{
		{"identity_key", &cfg.IdentityKey}, {"network", &cfg.Network}, {"state_directory", &cfg.StateDirectory}, {"measurement", &cfg.Measurement},
		{"roster", &cfg.Roster}, {"approved_directory", &cfg.ApprovedDirectory}, {"membership", &cfg.Membership},
	}
}

// RelocateConfig returns cfg for the default layout. It keeps the round key directory and the event socket, which move
// with the node's directory if their paths are inside it.
func RelocateConfig(cfg config.Config) *config.Config {
	for _, setting := range listCopiedPaths(&cfg) {
		*setting.path = ""
	}
	for _, path := range []*string{&cfg.RoundKeyDirectory, &cfg.EventSocket} {
		if relativePath, err := filepath.Rel(filepath.Dir(cfg.Path), *path); err == nil && filepath.IsLocal(relativePath) {
			*path = relativePath
		}
	}
	return &cfg
}

// encodeRelocated returns the text of RelocateConfig, with a comment for each path outside the node's directory that it drops.
func encodeRelocated(cfg *config.Config) ([]byte, error) {
	var comments []byte
	for _, setting := range listCopiedPaths(cfg) {
		if relativePath, err := filepath.Rel(filepath.Dir(cfg.Path), *setting.path); err == nil && !filepath.IsLocal(relativePath) {
			comments = fmt.Appendf(comments, "%s%s = %q\n", relocationPrefix, setting.key, *setting.path)
		}
	}
	text, err := RelocateConfig(*cfg).Encode()
	return append(comments, text...), err
}

// WriteRelocations names each path outside the original's directory that the configuration of a copy has dropped.
func WriteRelocations(output io.Writer, copied *config.Config) error {
	text, err := os.ReadFile(copied.Path)
	for line := range bytes.Lines(text) {
		if setting, isFound := bytes.CutPrefix(line, []byte(relocationPrefix)); isFound {
			fmt.Fprintf(output, "Dropped %s: the node's directory holds that instead. To undo this, move it, and set the key.\n", bytes.TrimSpace(setting))
		}
	}
	return err
}
