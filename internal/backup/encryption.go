package backup

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"filippo.io/age"
	"filippo.io/age/armor"
)

// encryptedPrefix starts every file in the binary age format.
const encryptedPrefix = "age-encryption.org/"

// publicKeyLabel precedes the key in the output of age-keygen, and in the comment of its key file.
var publicKeyLabel = regexp.MustCompile(`(?im)^(# )?public key: *`)

type plaintextWriter struct{ io.Writer }

func (plaintextWriter) Close() error { return nil }

func newEncryptor(file io.Writer, recipients []age.Recipient) (io.WriteCloser, error) {
	if len(recipients) == 0 {
		return plaintextWriter{file}, nil
	}
	return age.Encrypt(file, recipients...)
}

// ParseRecipients accepts public keys as age-keygen prints them: alone, or after its label.
func ParseRecipients(text string) ([]age.Recipient, error) {
	text = strings.TrimSpace(text)
	if strings.HasPrefix(text, "ssh-") {
		return nil, errors.New("is an SSH key, expected an age public key: create one with age-keygen")
	}
	//nolint:staticcheck // Distributions' age-keygen creates X25519 keys, and the identity key is not post-quantum either.
	recipients, err := age.ParseRecipients(strings.NewReader(publicKeyLabel.ReplaceAllString(text, "")))
	if err != nil {
		return nil, fmt.Errorf("is not an age public key: %w", err)
	}
	return recipients, nil
}

func newDecryptor(file io.Reader, identities []age.Identity) (io.Reader, error) {
	reader := bufio.NewReader(file)
	prefix, _ := reader.Peek(reader.Size()) // The archive's reader refuses a file that is too short.
	isArmored := bytes.HasPrefix(bytes.TrimSpace(prefix), []byte(armor.Header))
	isEncrypted := isArmored || bytes.HasPrefix(prefix, []byte(encryptedPrefix))
	hasIdentity := len(identities) > 0
	switch {
	case isEncrypted && !hasIdentity:
		return nil, errors.New("the backup is encrypted: name the file of its age key with --identity")
	case isArmored:
		return age.Decrypt(armor.NewReader(reader), identities...)
	case isEncrypted:
		return age.Decrypt(reader, identities...)
	case hasIdentity:
		return nil, errors.New("the file is not encrypted with age: if it is a plain backup, omit --identity")
	}
	return reader, nil
}
