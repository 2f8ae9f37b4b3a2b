package probe

import (
	"fmt"
	"os"
	"regexp"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

var logStatement = regexp.MustCompile(`(?m)^time=(\S+) .*msg="(report confirmed|a round's result lacks this relay's report)" .*?round=(\w+)(?: reason=(.*))?`)

// RecordLog records each line of a relay's log that says whether the relay counts in a round.
func RecordLog(relayName, logFile string, writer *record.Writer) error {
	text, err := os.ReadFile(logFile)
	if err != nil {
		return err
	}
	var statements []record.Statement
	for _, match := range logStatement.FindAllStringSubmatch(string(text), -1) {
		loggedTime, err := time.Parse(time.RFC3339, match[1])
		if err != nil {
			return fmt.Errorf("%s: %w", logFile, err)
		}
		statements = append(statements, record.Statement{Relay: relayName, Time: loggedTime, Round: match[3], IsCounted: match[2] == "report confirmed", Reason: match[4]})
	}
	writer.Append(record.Record{Statements: statements})
	return nil
}
