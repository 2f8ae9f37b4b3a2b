package splice

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"testing"
	"testing/iotest"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestFileIsReadLikeAnyOther(t *testing.T) {
	content := make([]byte, 200_003)
	rand.Read(content)
	path := t.TempDir() + "/file"
	assert.RequireNoError(t, os.WriteFile(path, content, 0o600))
	file, err := os.Open(path)
	assert.RequireNoError(t, err)
	defer file.Close()
	if actual, err := io.ReadAll(Reader{file}); err != nil || !bytes.Equal(actual, content) {
		t.Errorf("Read returned %d bytes and the error %v, expected the file's %d", len(actual), err, len(content))
	}
	buffer := make([]byte, len(content))
	if size, err := (Reader{file}).ReadAt(buffer, 5); !errors.Is(err, io.EOF) || !bytes.Equal(buffer[:size], content[5:]) {
		t.Errorf("ReadAt returned %d bytes and the error %v, expected %d and io.EOF", size, err, len(content)-5)
	}
	assert.RequireNoError(t, iotest.TestReader(io.NewSectionReader(Reader{file}, 4000, 200), content[4000:4200]))
}

func TestPipeIsReadUntilItIsClosed(t *testing.T) {
	reader, writer, err := os.Pipe()
	assert.RequireNoError(t, err)
	defer writer.Close()
	go func() { _, _ = writer.WriteString("text") }() // The reader checks the content.
	buffer := make([]byte, 8)
	if size, err := (Reader{reader}).Read(buffer); err != nil || string(buffer[:size]) != "text" {
		t.Errorf("Read returned %q and the error %v, expected text", buffer[:size], err)
	}
	go reader.Close()
	if _, err := (Reader{reader}).Read(buffer); !errors.Is(err, os.ErrClosed) {
		t.Errorf("the error is %v, expected os.ErrClosed", err)
	}
}

func TestFailureIsNoEndOfInput(t *testing.T) {
	directory, err := os.Open(t.TempDir())
	assert.RequireNoError(t, err)
	defer directory.Close()
	_, readErr := Reader{directory}.Read(make([]byte, 8))
	_, readAtErr := Reader{directory}.ReadAt(make([]byte, 8), 0)
	assert.ExpectError(t, readErr, "is a directory")
	assert.ExpectError(t, readAtErr, "is a directory")
}
