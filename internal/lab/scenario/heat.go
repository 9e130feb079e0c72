package scenario

import (
	"fmt"
	"time"
)

// Until returns the plan of a heat: the same scenario, cut short. Loads stop at the
// end, and what would begin later is left out. Faults that have begun run their course.
// A heat has another name, and must accept the same share of what it is sent.
func (p *Plan) Until(end time.Duration) (*Plan, error) {
	return p.edited(func(file map[string]any) { p.cut(file, end) })
}

func (p *Plan) cut(file map[string]any, end time.Duration) {
	file["name"] = fmt.Sprintf("%s, its first %v", p.Name, end)
	var sent, planned float64
	for i, load := range p.Loads {
		until := min(load.Until.Duration, end)
		file["load"].([]any)[i].(map[string]any)["until"] = until.String()
		sent += load.ItemsPerS * max(0, until-load.From.Duration).Seconds()
		planned += load.ItemsPerS * (load.Until.Duration - load.From.Duration).Seconds()
	}
	if least := p.Expect.MinAccepted; least != nil && planned > 0 {
		file["expect"].(map[string]any)["min_accepted"] = int(float64(*least) * sent / planned)
	}
	if p.Expect.MaxExtraWork != nil { // which needs the load to go on
		delete(file["expect"].(map[string]any), "max_extra_work")
	}
	for table, begins := range map[string]string{"load": "from", "fault": "at", "hostile": "from", "change": "at"} {
		entries, _ := file[table].([]any)
		delete(file, table)
		for _, entry := range entries {
			text, _ := entry.(map[string]any)[begins].(string)
			if at, _ := time.ParseDuration(text); at < end { // 0 if it is not given
				kept, _ := file[table].([]any)
				file[table] = append(kept, entry)
			}
		}
	}
}
