package runfile

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

// A possible log is a path that a refused command may have meant to follow. Its record is that of a failed batch that ends at
// tick.MaxTick, so it costs every round in batch mode, and unlike a log run none in continuous mode.
// Its source is possibleLogPrefix and the log's hash.
const possibleLogPrefix = "log"

// SavePossibleLog records logPath as a possible log from startedAt on, unless it already is one.
func (d Directory) SavePossibleLog(logPath string, startedAt time.Time) error {
	source := possibleLogPrefix + hashLogPath(logPath)
	if records, _ := d.listPossibleLogs(source); len(records) > 0 { // A second record is harmless.
		return nil
	}
	batch := d.NewBatch(source, startedAt)
	defer batch.Close()
	return batch.MarkComplete(source, time.Unix(tick.MaxTick, 0))
}

// EndPossibleLog makes the record of logPath end at endedAt. It needs no fsync, because the old name only costs rounds.
func (d Directory) EndPossibleLog(logPath string, endedAt time.Time) error {
	return d.endPossibleLogs(possibleLogPrefix+hashLogPath(logPath), endedAt)
}

func (d Directory) endPossibleLogs(sourcePrefix string, endedAt time.Time) error {
	records, err := d.listPossibleLogs(sourcePrefix)
	for _, record := range records {
		endedName := fmt.Sprintf(batchRunFormat, record.StartedAt.UnixMilli(), endedAt.Unix()*1000, record.Source)
		err = errors.Join(err, os.Rename(d.formatPath(record.Name), d.formatPath(endedName)))
	}
	return err
}

// listPossibleLogs returns the records that have not ended, and whose source begins with sourcePrefix. A missing directory has none.
func (d Directory) listPossibleLogs(sourcePrefix string) (records []tick.BatchRecord, err error) {
	names, err := d.listNames(batchPrefix)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		var start, end int64
		var source string
		if _, scanErr := fmt.Sscanf(name, batchRunFormat, &start, &end, &source); scanErr == nil && end == tick.MaxTick*1000 && strings.HasPrefix(source, sourcePrefix) {
			records = append(records, tick.BatchRecord{Name: name, Source: source, StartedAt: time.UnixMilli(start)})
		}
	}
	return records, err
}
