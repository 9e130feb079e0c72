package cost

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestATableNeedsExactlyOnePriceForEachTerm(t *testing.T) {
	text, err := json.Marshal(Measured())
	var read Table
	if err != nil || json.Unmarshal(text, &read) != nil || read != *Measured() {
		t.Fatalf("%s did not come back as it was written: %v", text, err)
	}
	for _, bad := range []string{`{"step":1}`, strings.Replace(string(text), "step", "hop", 1), strings.Replace(string(text), ":", ":-", 1)} {
		if json.Unmarshal([]byte(bad), &read) == nil {
			t.Errorf("%s was taken for a table", bad)
		}
	}
}
