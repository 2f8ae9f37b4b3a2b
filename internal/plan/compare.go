package plan

// Comparison relates a plan to the plan of another measurement on the same roster.
type Comparison struct {
	Other *Plan `json:"other"`
	// Rows lists this plan's statistics and distinct counts, then those that only Other has.
	Rows []ComparisonRow `json:"rows"`
}

// ComparisonRow holds the standard error of one name in both plans. It is nil in a plan that lacks
// the name, or whose sketch is saturated.
type ComparisonRow struct {
	Name       string   `json:"name"`
	Sigma      *float64 `json:"sigma"`
	OtherSigma *float64 `json:"other_sigma"`
}

// AddComparison sets p.Comparison.
func (p *Plan) AddComparison(other *Plan) {
	rows := p.listStandardErrors()
	indexByName := make(map[string]int, len(rows))
	for index, row := range rows {
		indexByName[row.Name] = index
	}
	for _, row := range other.listStandardErrors() {
		if index, isShared := indexByName[row.Name]; isShared {
			rows[index].OtherSigma = row.Sigma
		} else {
			rows = append(rows, ComparisonRow{Name: row.Name, OtherSigma: row.Sigma})
		}
	}
	p.Comparison = &Comparison{Other: other, Rows: rows}
}

func (p *Plan) listStandardErrors() (rows []ComparisonRow) {
	for _, statistic := range p.Statistics {
		rows = append(rows, ComparisonRow{Name: statistic.Name, Sigma: new(statistic.SigmaExpected)})
	}
	for _, distinct := range p.Distincts {
		rows = append(rows, ComparisonRow{Name: distinct.Name, Sigma: distinct.StandardError})
	}
	return rows
}
