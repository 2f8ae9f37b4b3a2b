package results

import (
	"bytes"
	"encoding/json"
	"iter"
)

// rowBatchSize is the number of rows by which a part can exceed its size.
const rowBatchSize = 256

// Cursor is the position of a row among those of a round. It is valid for every view of that round with the same selection, so a
// download in parts need not keep a view while its client reads. The zero value is the first row.
type Cursor struct {
	nameIndex, binIndex int
	isQuantile          bool
}

// rowBatch is the bins of a statistic from a cursor up to endIndex.
type rowBatch struct {
	statistic *Statistic
	endIndex  int
}

// listBatches yields the selected statistics from start on, in batches of up to maxBinCount bins. One without bins has one batch.
func (v *View) listBatches(start Cursor, maxBinCount int) iter.Seq2[Cursor, rowBatch] {
	return func(yield func(Cursor, rowBatch) bool) {
		for cursor := start; cursor.nameIndex < len(v.names); {
			statistic := v.FindStatistic(v.names[cursor.nameIndex])
			if cursor.isQuantile {
				statistic = statistic.Quantiles
			}
			endIndex := cursor.binIndex + min(statistic.CountBins()-cursor.binIndex, maxBinCount)
			switch {
			case !yield(cursor, rowBatch{statistic, endIndex}):
				return
			case endIndex < statistic.CountBins():
				cursor.binIndex = endIndex
			case statistic.Quantiles != nil:
				cursor = Cursor{nameIndex: cursor.nameIndex, isQuantile: true}
			default:
				cursor = Cursor{nameIndex: cursor.nameIndex + 1}
			}
		}
	}
}

// DocumentCursor is a position in totals.json. The zero value is its start.
type DocumentCursor struct {
	row        Cursor
	listIndex  int
	hasElement bool
	isStarted  bool
	// disputed is Document.Disputed, which only a result has.
	disputed []string
}

// documentLists are the keys of the lists of values, which are consecutive in a Document.
var documentLists = [...]string{"counters", "distinct", "derived"}

const emptyDocumentLists = `"counters":[],"distinct":[],"derived":[]`

func encodeJSON(value any) []byte {
	text, _ := json.Marshal(value) // A Document has only finite numbers.
	return text
}

// AppendDocumentPart appends the encoding of BuildDocument from next on, as SeriesEncoder.AppendPart appends rows. Only the first
// part requires v.Result.
func (v *View) AppendDocumentPart(text []byte, next DocumentCursor, maxSize int) ([]byte, *DocumentCursor) {
	if !next.isStarted {
		outline := v.buildOutline()
		head, _, _ := bytes.Cut(encodeJSON(outline), []byte(emptyDocumentLists))
		text = append(append(text, head...), `"`+documentLists[0]+`":[`...)
		next = DocumentCursor{isStarted: true, disputed: outline.Disputed}
	}
	for {
		for cursor, batch := range v.listBatches(next.row, rowBatchSize) {
			if len(text) >= maxSize {
				next.row = cursor
				return text, &next
			}
			if elements := batch.encodeElements(cursor.binIndex, next.listIndex); len(elements) > 0 {
				if next.hasElement {
					text = append(text, ',')
				}
				text = append(text, elements...)
				next.hasElement = true
			}
		}
		if next.listIndex == len(documentLists)-1 {
			break
		}
		next = DocumentCursor{listIndex: next.listIndex + 1, isStarted: true, disputed: next.disputed}
		text = append(text, `],"`+documentLists[next.listIndex]+`":[`...)
	}
	outline := v.buildOutline()
	outline.Disputed = next.disputed
	_, tail, _ := bytes.Cut(encodeJSON(outline), []byte(emptyDocumentLists))
	return append(append(append(text, ']'), tail...), '\n'), nil
}

// encodeElements returns the elements that b adds to one of documentLists, without brackets.
func (b rowBatch) encodeElements(startIndex, listIndex int) []byte {
	kind := b.statistic.Kind
	if isInList := [...]bool{kind == KindCounter, kind == KindDistinct, kind.IsDerived()}; !isInList[listIndex] || startIndex == b.endIndex {
		return nil
	}
	var document Document
	for index := startIndex; index < b.endIndex; index++ {
		document.addValue(b.statistic, b.statistic.GetBin(index), b.statistic.GetValue(index))
	}
	list := encodeJSON([...]any{document.Counters, document.Distinct, document.Derived}[listIndex])
	return list[1 : len(list)-1]
}
