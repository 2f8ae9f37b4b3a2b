package backup

import (
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
)

func TestEncryptedBackupNeedsItsKeyAndAllItsBytes(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	holder, err := age.GenerateHybridIdentity()
	assert.RequireNoError(t, err)
	other, err := age.GenerateHybridIdentity()
	assert.RequireNoError(t, err)
	t.Chdir(t.TempDir())
	assert.RequireNoError(t, Create(cfg, "encrypted", holder.Recipient()))
	assert.RequireNoError(t, Create(cfg, "plaintext"))
	ciphertext := configtest.ReadFile(t, "encrypted")
	assert.RequireNoError(t, os.WriteFile("truncated", []byte(ciphertext[:len(ciphertext)-1]), 0o600))

	directory := filepath.Join(t.TempDir(), "restored")
	for _, refusal := range []struct {
		path       string
		identities []age.Identity
		expected   string
	}{
		{"encrypted", nil, "is encrypted"},
		{"encrypted", []age.Identity{other}, "identity did not match"},
		{"truncated", []age.Identity{holder}, "failed to decrypt"},
		{"plaintext", []age.Identity{holder}, "omit --identity"},
	} {
		_, err := Restore(refusal.path, directory, WithIdentities(refusal.identities...))
		assert.ExpectError(t, err, refusal.expected)
	}
	restored, err := Restore("encrypted", directory, WithIdentities(holder))
	assert.RequireNoError(t, err)
	if configtest.ReadFile(t, restored.IdentityKey) != configtest.ReadFile(t, cfg.IdentityKey) {
		t.Error("the restored identity key differs")
	}
}
