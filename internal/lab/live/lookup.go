package live

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
)

// shownItems is how many items a list has.
const shownItems = 7

// pending is the oldest part of one builder's pool.
type pending struct {
	Builder genesis.Node      `json:"builder"`
	Total   int               `json:"total"`
	Items   []client.PoolItem `json:"items"`
}

// found is what one node knows of an item, or of a sender's latest items.
type found struct {
	Node    genesis.Node   `json:"node"`
	Stories []client.Story `json:"stories"`
}

// readyBuilder returns the first builder that was ready at the last survey.
func (p *Page) readyBuilder() (id genesis.Node, ok bool) {
	p.update(func(s *state) {
		id = slices.IndexFunc(s.Nodes, func(n node) bool { return n.Ready && !p.genesis.IsRelay(n.ID) })
	})
	return id, id >= 0
}

func (p *Page) listPending(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, surveyInterval)
	defer cancel()
	var list *pending
	if id, ok := p.readyBuilder(); ok {
		if page, err := p.nodes[id].Pool(ctx, "", shownItems); err == nil {
			list = &pending{Builder: id, Total: len(page.Items), Items: page.Items[:min(len(page.Items), shownItems)]}
			if status, err := p.nodes[id].Status(ctx); err == nil {
				list.Total = max(list.Total, status.Items)
			}
		}
	}
	p.update(func(s *state) { s.Pending = list })
}

func (p *Page) getSearch(w http.ResponseWriter, r *http.Request) {
	var hash item.Hash
	if err := hash.UnmarshalText([]byte(r.URL.Query().Get("q"))); err != nil {
		http.Error(w, "An item's ID, or a sender, is 64 hexadecimal digits. The first 8 will do for one that this page has shown.", http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), giveUp)
	defer cancel()
	result, sure := p.search(ctx, hash)
	if len(result.Stories) == 0 && !sure {
		http.Error(w, "No builder can say just now. Asking again…", http.StatusServiceUnavailable)
		return
	}
	if len(result.Stories) == 0 {
		http.Error(w, "No running node knows such an item or sender. Batches that have been pruned were not searched.", http.StatusNotFound)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(result) // a failure means that the browser has gone
}

// search asks the builders first, who also tell an item's contents. Only its own
// relay knows an item that has yet to reach them, or that has expired.
// If it finds nothing, it reports whether a builder has searched.
func (p *Page) search(ctx context.Context, hash item.Hash) (_ found, sure bool) {
	for id, n := range slices.Backward(p.nodes) {
		story, err := n.Story(ctx, item.ID(hash))
		if err == nil {
			return found{id, []client.Story{story}}, true
		}
		problem := client.AsProblem(err)
		sure = sure || !p.genesis.IsRelay(id) && problem != nil && problem.Status == http.StatusNotFound
	}
	id, ok := p.readyBuilder()
	if !ok {
		return found{}, false
	}
	stories, err := p.sentBy(ctx, p.nodes[id], hash)
	return found{id, stories}, sure && err == nil
}

// sentBy lists a sender's pending items, and then its latest included ones. Items move from the first list to the second.
func (p *Page) sentBy(ctx context.Context, builder *client.Node, sender item.Hash) (stories []client.Story, _ error) {
	pool, poolErr := builder.Pending(ctx, client.From(sender), "", shownItems)
	included, err := builder.Included(ctx, client.From(sender), "", shownItems)
	for _, pending := range pool.Items {
		if !slices.ContainsFunc(included.Items, func(s client.Story) bool { return s.ID == pending.ID }) {
			stories = append(stories, client.Story{ID: pending.ID, State: client.StateCovered, Expiry: pending.Expiry})
		}
	}
	return append(stories, included.Items...), errors.Join(poolErr, err)
}
