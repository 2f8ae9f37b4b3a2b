package logfile

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/kalvane/kalcount/internal/stream"
)

// orderByHeartbeats sorts the files that have a heartbeat by their first, and leaves the others at their indexes. Neither a file's
// kind nor its modification time orders a compressed and a plain one: an operator can decompress a file, and a compressor need
// not keep the time.
func orderByHeartbeats(files []*logFile) {
	var dated []*logFile
	stamps := map[*logFile]stream.Stamp{}
	for _, file := range files {
		if stamp, isFound := file.findFirstStamp(); isFound {
			dated = append(dated, file)
			stamps[file] = stamp
		}
	}
	hasReboot := slices.ContainsFunc(dated, func(file *logFile) bool { return stamps[file].Boot != stamps[dated[0]].Boot })
	slices.SortStableFunc(dated, func(a, b *logFile) int {
		if hasReboot {
			return cmp.Compare(stamps[a].TimeMilliseconds, stamps[b].TimeMilliseconds)
		}
		return cmp.Compare(stamps[a].UptimeMilliseconds, stamps[b].UptimeMilliseconds)
	})
	for index, file := range files {
		if _, isDated := stamps[file]; isDated {
			files[index], dated = dated[0], dated[1:]
		}
	}
}

func (file *logFile) findFirstStamp() (stamp stream.Stamp, isFound bool) {
	for reader := bufio.NewReaderSize(io.NewSectionReader(file.content, 0, math.MaxInt64), readBytes); ; {
		line, err := reader.ReadSlice('\n')
		if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return stamp, false
		} else if !stream.IsControl(line) {
			continue
		} else if h, isParsed, _ := stream.ParseHeartbeat(line, 0); isParsed {
			return h.Stamp, true
		}
	}
}
