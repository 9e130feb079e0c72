package fair

import "testing"

func TestASpammerTakesNoShareOfItsNeighbours(t *testing.T) {
	const allowance, reserve, steps = 20, 8, 60
	var shares Shares
	room, refused := 0, map[string]int{}
	for step := range 40 * steps {
		if step%(steps/allowance) == 0 {
			room = min(room+1, 2*reserve)
		}
		if step%steps == 0 {
			shares.Tick(allowance)
		}
		asking := []string{"10.1.0.1"}
		if step%8 == 7 {
			asking = append(asking, []string{"10.1.0.2", "10.1.77.3", "10.2.0.1"}[step/8%3])
		}
		for _, address := range asking {
			from := at(address)
			accepted := shares.Admits(from, room, reserve)
			if shares.Note(from, 1, accepted); accepted {
				room--
			} else if step > 10*steps {
				refused[address]++
			}
		}
	}
	if len(refused) != 1 || refused["10.1.0.1"] == 0 {
		t.Errorf("refused: %v, want only the spammer", refused)
	}
}
