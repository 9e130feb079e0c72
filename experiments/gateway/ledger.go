package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
)

// A ledger has a line for each item that the relay has called its own.
type ledger struct {
	mu   sync.Mutex
	file *os.File
	out  *bufio.Writer
}

func newLedger(path string) (*ledger, error) {
	file, err := os.Create(path)
	return &ledger{file: file, out: bufio.NewWriter(file)}, err
}

func (l *ledger) add(body item.Body) {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, _ = fmt.Fprintf(l.out, "{\"id\":\"%v\",\"expiry_ms\":%d}\n", body.ID(), body.Expiry()) // Flush has the error
}

func (l *ledger) close() error { return errors.Join(l.out.Flush(), l.file.Close()) }

// readLedger leaves out the items whose stories may be over before a check is.
func readLedger(path string) (questions []client.Question, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	owedFrom := item.TimeOf(time.Now().Add(time.Minute - core.StoryRetention))
	for lines := json.NewDecoder(file); lines.More(); {
		var q client.Question
		if err := lines.Decode(&q); err != nil {
			return nil, err
		}
		if q.Expiry > owedFrom {
			questions = append(questions, q)
		}
	}
	return questions, nil
}

// check asks for every item's fate, the newest first, and then for the stories of the newest and of a sample.
func check(ctx context.Context, node *client.Node, path string) error {
	const page, stories = 1000, 2000
	questions, err := readLedger(path)
	if err != nil || len(questions) == 0 {
		return errors.Join(err, fmt.Errorf("%s has no item to check", path))
	}
	slices.Reverse(questions)
	ctx, cancel := context.WithTimeout(ctx, 2*item.MaxLifetime)
	defer cancel()
	ends := map[client.State]int{}
	for some := range slices.Chunk(questions, page) {
		fates, err := node.Fates(ctx, some)
		for ; ctx.Err() == nil && (err != nil || slices.ContainsFunc(fates, func(f client.Fate) bool { return !f.Final })); time.Sleep(200 * time.Millisecond) {
			fates, err = node.Fates(ctx, some)
		}
		for _, f := range fates {
			ends[f.State]++
		}
	}
	fmt.Printf("the fates of %d items: %v\n", len(questions), ends)
	if ends[client.StateIncluded] < len(questions) {
		return errors.New("an item that was called accepted is not included")
	}
	for i := range min(stories, len(questions)) {
		q := questions[i/2]
		if i%2 == 1 {
			q = questions[rand.N(len(questions))]
		}
		story, err := node.Story(ctx, q.ID)
		for ; ctx.Err() == nil && (err == nil && !story.Final || client.AsProblem(err) != nil && client.AsProblem(err).Refused()); time.Sleep(200 * time.Millisecond) {
			story, err = node.Story(ctx, q.ID)
		}
		if err != nil || story.State != client.StateIncluded {
			return fmt.Errorf("the story of %v is %+v, %v", q.ID, story, err)
		}
	}
	return nil
}
