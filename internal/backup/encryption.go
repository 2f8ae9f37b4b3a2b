package backup

import (
	"bufio"
	"errors"
	"io"

	"filippo.io/age"
)

// encryptedPrefix starts every file in the binary age format.
const encryptedPrefix = "age-encryption.org/"

type plaintextWriter struct{ io.Writer }

func (plaintextWriter) Close() error { return nil }

func newEncryptor(file io.Writer, recipients []age.Recipient) (io.WriteCloser, error) {
	if len(recipients) == 0 {
		return plaintextWriter{file}, nil
	}
	return age.Encrypt(file, recipients...)
}

func newDecryptor(file io.Reader, identities []age.Identity) (io.Reader, error) {
	reader := bufio.NewReader(file)
	prefix, _ := reader.Peek(len(encryptedPrefix)) // The archive's reader refuses a shorter file.
	isEncrypted := string(prefix) == encryptedPrefix
	hasIdentity := len(identities) > 0
	switch {
	case isEncrypted && hasIdentity:
		return age.Decrypt(reader, identities...)
	case isEncrypted:
		return nil, errors.New("the backup is encrypted: name the file of its age key with --identity")
	case hasIdentity:
		return nil, errors.New("the backup is not in the binary age format: omit --identity")
	}
	return reader, nil
}
