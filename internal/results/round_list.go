package results

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"
)

// decodeRoundList checks each element before it decodes the next, because an empty one takes 50 times its size in memory.
func decodeRoundList(body []byte) (entries []RoundEntry, err error) {
	decoder := json.NewDecoder(bytes.NewReader(body))
	if token, err := decoder.Token(); token != json.Delim('[') || !json.Valid(body) {
		return nil, cmp.Or(err, errors.New("the response is not a JSON array"))
	}
	for decoder.More() {
		var entry RoundEntry
		if err := decoder.Decode(&entry); err != nil {
			return nil, err
		}
		id := entry.RoundID()
		isOutOfOrder := len(entries) > 0 && id <= entries[len(entries)-1].RoundID()
		if entry.ID != id.String() || entry.End.Unix() <= int64(id) || isOutOfOrder {
			return nil, fmt.Errorf("element %d (%.40q) is out of order or has inconsistent times", len(entries), entry.ID)
		}
		entry.Start = id.Time()
		entry.End = entry.End.Truncate(time.Second).UTC()
		entry.State = replaceUnprintable(entry.State)
		entry.Reason = replaceUnprintable(entry.Reason)
		entry.GapReason = replaceUnprintable(entry.GapReason)
		entries = append(entries, entry)
	}
	return entries, nil
}

// UnmarshalJSON refuses an outage without times, which ends the decoding of its array.
func (o *Outage) UnmarshalJSON(data []byte) error {
	type plainOutage Outage
	if err := json.Unmarshal(data, (*plainOutage)(o)); err != nil {
		return err
	}
	if o.Start.IsZero() || o.End.IsZero() {
		return errors.New("an element of gap_outages lacks its start or end")
	}
	o.Reason = replaceUnprintable(o.Reason)
	return nil
}

func replaceUnprintable(text string) string {
	return strings.Map(func(character rune) rune {
		if !unicode.IsPrint(character) {
			return ' '
		}
		return character
	}, text)
}
