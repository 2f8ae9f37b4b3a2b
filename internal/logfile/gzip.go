package logfile

import (
	"compress/gzip"
	"errors"
	"io"
	"math"
	"os"

	"github.com/kalvane/kalcount/internal/splice"
)

// gzipContent reads the decompressed bytes of a file. It is fast only for consecutive reads.
type gzipContent struct {
	file *os.File
	// reader is at offset, or nil before the first read.
	reader *gzip.Reader
	offset int64
}

// ReadAt takes a truncated file for a short one, whose missing frames the relay notices.
func (c *gzipContent) ReadAt(buffer []byte, offset int64) (size int, err error) {
	if c.reader == nil || offset != c.offset {
		if c.reader, err = gzip.NewReader(io.NewSectionReader(splice.Reader{File: c.file}, 0, math.MaxInt64)); err != nil {
			return 0, err
		}
		if c.offset, err = io.CopyN(io.Discard, c.reader, offset); err != nil {
			return 0, err
		}
	}
	size, err = io.ReadFull(c.reader, buffer)
	c.offset += int64(size)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return size, io.EOF
	}
	return size, err
}
