package report

import (
	_ "embed"
	"html/template"
	"io"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/audit"
)

//go:embed report.html
var pageSource string

var page = template.Must(template.New("report").Parse(pageSource))

// WriteHTML writes a page that needs no script and no other file.
func WriteHTML(w io.Writer, r *audit.Result) error {
	return page.Execute(w, map[string]any{
		"Result":   r,
		"Setting":  setting(r),
		"Promises": promiseRows(r),
		"Figures":  figures(r),
		"Plots":    plots(r),
	})
}

func plots(r *audit.Result) []drawing {
	t := r.Timeline
	overTime := func(title string, limit rule, lines ...line) drawing {
		return plot{title: title, xUnit: "s", xStep: 1, limit: limit, lines: lines, marks: r.Disturbances}.draw()
	}
	return []drawing{
		overTime("Ticks from send to covered, by time of sending", rule{6, "6 ticks"},
			line{"p50", withoutZeros(t.WaitP50)}, line{"p99", withoutZeros(t.WaitP99)}, line{"worst", withoutZeros(t.WaitMax)},
			line{"counted apart: p50", withoutZeros(t.ApartP50)}, line{"counted apart: worst", withoutZeros(t.ApartMax)}),
		overTime("Pairs a second counted apart, and left out of the wait", rule{},
			line{"all", t.Apart}, line{"never covered: included, expired or lost first", t.ApartUncovered}),
		overTime("Valid items a second", rule{float64(r.Rated), "rating"},
			line{"accepted", t.Accepted}, line{"sent", t.Sent}, line{"refused", t.Refused}),
		overTime("MB/s into a relay from honest peers", rule{r.RelayInBound / 1e6, "bound when healthy"},
			line{"mean", scaled(t.RelayInMean, 1e-6)}, line{"busiest", scaled(t.RelayInMax, 1e-6)}),
		overTime("Pending items", rule{}, line{"pending", t.Pending}),
		plot{title: "Percent of pairs covered within a wait", xUnit: "ticks", xStep: 0.1, limit: rule{99, "99%"},
			lines: []line{{"pairs", scaled(r.WaitShares, 100)}}}.draw(),
	}
}

func scaled(values []float64, by float64) []float64 {
	values = slices.Clone(values)
	for i := range values {
		values[i] *= by
	}
	return values
}

// withoutZeros leaves a gap for each second in which no pair counted.
func withoutZeros(values []float64) []float64 {
	values = slices.Clone(values)
	for i, v := range values {
		if v == 0 {
			values[i] = gap
		}
	}
	return values
}
