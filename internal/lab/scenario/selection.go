package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Selection picks relays or builders. It is written as "all", as indexes ("0",
// "3-9", "1,4,7"), as a share ("10%"), as a shard or a number or share of one
// ("shard 2", "90% of shard 2"), or as a number or share of one node's neighbours in
// the starting overlay ("7 peers of relay 0", "90% feeds of builder 1 in shard 2").
// The zero value picks nothing.
type Selection struct {
	text   string
	ranges [][2]int // inclusive; if empty, count or share is drawn from the seed
	count  int
	share  float64
	around neighbourhood
	centre int // the relay or builder whose neighbours are drawn from

	inShard bool
	shard   int
}

type neighbourhood uint8

const (
	everyone neighbourhood = iota
	peersOfRelay
	feedsOfBuilder
)

var (
	selectAll        = Selection{text: "all", share: 1}
	neighbourPattern = regexp.MustCompile(`^(\S+) (peers of relay|feeds of builder) (\d{1,9})(?: in shard (\d{1,9}))?$`)
	shardPattern     = regexp.MustCompile(`^(?:(\S+) of )?shard (\d{1,9})$`)
)

// String returns the selection as it was written.
func (s Selection) String() string { return s.text }

func (s Selection) isSet() bool { return s.text != "" }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Selection) UnmarshalText(text []byte) error {
	*s = Selection{text: strings.TrimSpace(string(text))}
	var ok bool
	if m := neighbourPattern.FindStringSubmatch(s.text); m != nil {
		s.around = peersOfRelay
		if m[2] == "feeds of builder" {
			s.around = feedsOfBuilder
		}
		s.centre, _ = strconv.Atoi(m[3]) // the pattern admits only small numbers
		s.parseShard(m[4])
		ok = s.parseShare(m[1]) || s.parseCount(m[1])
	} else if m := shardPattern.FindStringSubmatch(s.text); m != nil {
		s.parseShard(m[2])
		ok = s.parseShare(cmp.Or(m[1], "all")) || s.parseCount(m[1])
	} else {
		ok = s.parseShare(s.text) || s.parseRanges(s.text)
	}
	if !ok {
		return fmt.Errorf(`%q is not a selection such as "all", "3-9", "1,4,7", "10%%", "90%% of shard 2" or "7 peers of relay 0"`, text)
	}
	return nil
}

func (s *Selection) parseShard(text string) {
	s.shard, _ = strconv.Atoi(text)
	s.inShard = text != ""
}

func (s *Selection) parseShare(text string) bool {
	if text == "all" {
		text = "100%"
	}
	number, isShare := strings.CutSuffix(text, "%")
	percent, err := strconv.ParseFloat(number, 64)
	if !isShare || err != nil || !(percent >= 0 && percent <= 100) {
		return false
	}
	s.share = percent / 100
	return true
}

func (s *Selection) parseCount(text string) bool {
	count, err := strconv.Atoi(text)
	s.count = count
	return err == nil && count > 0
}

func (s *Selection) parseRanges(text string) bool {
	for part := range strings.SplitSeq(text, ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, errFirst := strconv.Atoi(strings.TrimSpace(from))
		last, errLast := strconv.Atoi(strings.TrimSpace(to))
		if errFirst != nil || errLast != nil || first > last {
			return false
		}
		s.ranges = append(s.ranges, [2]int{first, last})
	}
	return true
}

// pick returns the selected members of pool, in order. Indexes count from the
// start of pool. A draw passes over those in taken, which among a node's neighbours
// count towards the number. A positive share is rounded to the nearest whole node,
// but never to none.
func (s Selection) pick(pool []int, taken map[int]bool, rng *rand.Rand) ([]int, error) {
	var picked []int
	for _, r := range s.ranges {
		if r[1] >= len(pool) {
			return nil, fmt.Errorf("%q names index %d, but there are only %d, counted from 0", s, r[1], len(pool))
		}
		picked = append(picked, pool[r[0]:r[1]+1]...)
	}
	if want := s.size(len(pool)); want > 0 {
		free := slices.DeleteFunc(slices.Clone(pool), func(node int) bool { return taken[node] })
		if s.around != everyone {
			want = max(0, want-(len(pool)-len(free)))
		}
		if want > len(free) {
			return nil, fmt.Errorf("%q asks for %d nodes, but there are only %d to draw from", s, want, len(free))
		}
		rng.Shuffle(len(free), func(i, j int) { free[i], free[j] = free[j], free[i] })
		picked = free[:want]
	}
	slices.Sort(picked)
	return slices.Compact(picked), nil
}

func (s Selection) size(pool int) int {
	if s.share == 0 {
		return s.count
	}
	return max(1, int(math.Round(s.share*float64(pool))))
}
