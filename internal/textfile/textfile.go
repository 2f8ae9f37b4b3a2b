// Package textfile reads the text files that people edit: TOML documents and CSV cells.
package textfile

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// Read returns the text of the file at path, as DecodeText does. It refuses more than maxBytes bytes.
func Read(path string, maxBytes int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var data bytes.Buffer
	if info, err := file.Stat(); err == nil {
		data.Grow(int(min(info.Size(), maxBytes)) + bytes.MinRead)
	}
	if _, err := data.ReadFrom(io.LimitReader(file, maxBytes+1)); err != nil {
		return nil, err
	}
	if int64(data.Len()) > maxBytes {
		return nil, fmt.Errorf("%s: file is larger than the limit of %d bytes", path, maxBytes)
	}
	return DecodeText(path, data.Bytes())
}

// DecodeText removes a byte order mark, and converts from UTF-16 if the mark says so. Errors cite name. The result can alias data.
func DecodeText(name string, data []byte) ([]byte, error) {
	if len(data) > 0 && data[0] < utf8.RuneSelf {
		return data, nil
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return text, nil
}

// DecodeCanonicalText is DecodeText for a file that has a digest. It also composes accents (NFC), which editors store in
// either form. It does not suit a file with paths, whose bytes must stay as they are.
func DecodeCanonicalText(name string, data []byte) ([]byte, error) {
	text, err := DecodeText(name, data)
	return norm.NFC.Bytes(text), err
}
