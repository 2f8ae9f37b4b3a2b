package roster

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
)

// A roster file may start with annotations, which are comments to the parser. The maintainers put a signature line before
// the CSV text, and releases up to v0.3.0 put a line with FollowPrefix before that.
const (
	annotationPrefix = "# kalcount "
	signaturePrefix  = annotationPrefix + "signature: "
	signatureFormat  = signaturePrefix + "time %s key %x signature %x\n"
	// The signed text may start with the digest of a network's first generation.
	networkPrefix = annotationPrefix + "network: "
	// FollowPrefix starts the line with which those releases marked a followed roster.
	FollowPrefix = annotationPrefix + "followed: "
	// maxAnnotationBytes exceeds the length of either line.
	maxAnnotationBytes = 512
)

// ScanAnnotation parses the first line of text, whose format has a time and then fields, and reports whether it could.
func ScanAnnotation(text []byte, format string, fields ...any) (instant time.Time, isValid bool) {
	var timeText string
	if _, err := fmt.Sscanf(string(text[:min(len(text), maxAnnotationBytes)]), format, append([]any{&timeText}, fields...)...); err != nil {
		return instant, false
	}
	instant, err := time.Parse(time.RFC3339, timeText)
	return instant, err == nil
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339Nano) }

func encodeSignedMessage(signedAt time.Time, csvDigest codec.Digest) []byte {
	return fmt.Appendf(nil, "kalcount/v2/roster\x00%s\x00%s", formatTime(signedAt), csvDigest)
}

// Sign returns the file of a valid roster with a signature line. signedAt orders the files of one key. network is the digest of
// the first generation of the only network that may follow the roster, or zero for any.
func (r *Roster) Sign(key identity.PrivateKey, signedAt time.Time, network codec.Digest) ([]byte, error) {
	var csvText bytes.Buffer
	if network != (codec.Digest{}) {
		fmt.Fprintf(&csvText, "%s%s\n", networkPrefix, network)
	}
	if err := r.WriteCSV(&csvText); err != nil {
		return nil, err
	}
	signature := ed25519.Sign(key.Ed25519(), encodeSignedMessage(signedAt, codec.HashBytes(csvText.Bytes())))
	publicKey := key.Public()
	return append(fmt.Appendf(nil, signatureFormat, formatTime(signedAt), publicKey[:], signature), csvText.Bytes()...), nil
}

// VerifySignature returns the time at which key signed the file that text reads. It does not parse the roster, takes constant
// memory, and reads past the first line only if that names key.
func VerifySignature(text io.Reader, key identity.PublicKey) (signedAt time.Time, err error) {
	reader := bufio.NewReaderSize(text, maxAnnotationBytes)
	line, err := reader.ReadSlice('\n')
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull) {
		return time.Time{}, err
	}
	var signer, signature []byte
	signedAt, isValid := ScanAnnotation(line, signatureFormat, &signer, &signature)
	if !isValid {
		return time.Time{}, errors.New("the file does not start with the line that kalcount roster sign writes")
	} else if !bytes.Equal(signer, key[:]) {
		return time.Time{}, fmt.Errorf("the file is signed by the public key %.32x, expected %s", signer, key)
	}
	hash := sha256.New()
	if _, err := io.Copy(hash, reader); err != nil {
		return time.Time{}, err
	}
	if !ed25519.Verify(key[:], encodeSignedMessage(signedAt, codec.Digest(hash.Sum(nil))), signature) {
		return time.Time{}, errors.New("the signature is invalid: the file was truncated or changed, if only in its line ends, after it was signed")
	}
	return signedAt, nil
}

// FindNetwork returns the hexadecimal digest that Sign has written to text, or the empty string.
func FindNetwork(text []byte) string {
	for line := range bytes.Lines(text) {
		if network, isFound := bytes.CutPrefix(line, []byte(networkPrefix)); isFound {
			return string(bytes.TrimSpace(network))
		} else if !bytes.HasPrefix(line, []byte(annotationPrefix)) {
			break
		}
	}
	return ""
}
