// Package client talks to Tidewater nodes over their HTTP API.
//
// A [Node] is one relay or builder, with one method for each endpoint and no
// retries. A [Wallet] builds on several of them: it signs, proves, submits,
// retries, fails over and waits for inclusion.
//
// The types here are the API's JSON, which docs/api.md describes.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A Node is one relay or builder. It is safe for concurrent use.
//
// When the node answers with an error, the methods return a *[Problem].
type Node struct {
	base      string
	user      *url.Userinfo // for a gateway, or nil
	http      *http.Client
	token     string
	ack       Ack
	after     item.ID
	hold      time.Duration // see WithWait
	asksFirst bool          // before each upload, whether the relay has room
	uploads   *atomic.Int32 // counts those that have begun, unless it is nil
	seat      *string       // gets who a node says that it is as it tells fates, unless it is nil
	hangUp    bool          // after each answer

	uploadTime time.Duration // that a wallet gives each
}

// NewNode returns a client of the node at baseURL, such as "http://127.0.0.1:7400".
// A nil httpClient means a copy of http.DefaultClient, made at its first use, that keeps its connections and pings silent ones.
// Have your own do that too: see [HTTPClient] and [http.HTTP2Config].
func NewNode(baseURL string, httpClient *http.Client) *Node {
	if httpClient == nil {
		httpClient = defaultClient()
	}
	base, user := cutCredentials(baseURL)
	return &Node{base: base, user: user, http: httpClient}
}

// WithToken returns a client of the same node that presents its owner's token.
func (n *Node) WithToken(token string) *Node {
	owners := *n
	owners.token = token
	return &owners
}

// An Ack is what must be true of an item before a relay answers its submission with success.
type Ack string

const (
	// AckReplicated is the default: over a third of the builders have synced the item too. It outlives any one disk, and takes about three ticks.
	AckReplicated Ack = "replicated"
	// AckLogged takes milliseconds: the relay has synced the item. It outlives a crash or a power cut, but not the loss of that disk.
	AckLogged Ack = "logged"
)

// WithAck returns a client of the same relay whose submissions ask for another acknowledgement.
func (n *Node) WithAck(ack Ack) *Node {
	asking := *n
	asking.ack = ack
	return &asking
}

// WithWait returns a client of the same node that waits for news, in place of polling. For up to so many whole seconds, the node holds
// the answer to [Node.Fates] while every item is pending, and a relay holds that to [Node.Story] until the story changes.
// A node may answer sooner all the same, so don't ask again without a pause after a quick answer.
func (n *Node) WithWait(most time.Duration) *Node {
	waiting := *n
	waiting.hold = most.Truncate(time.Second)
	return &waiting
}

// URL returns the node's base URL, without any user or password.
func (n *Node) URL() string { return n.base }

// Submit sends an encoded item and its proof to a relay. Success means that the
// item is replicated (but see [Node.WithAck]), or already included. Sending it again is safe.
func (n *Node) Submit(ctx context.Context, encodedItem, proof []byte) (Story, error) {
	return n.submit(ctx, url.Values{}, encodedItem, proof)
}

// SubmitAndWait is Submit, but the relay holds its answer until the item is covered or is
// included, for up to 30 s. Success still only means accepted: the story says how far it came.
func (n *Node) SubmitAndWait(ctx context.Context, encodedItem, proof []byte, until State) (Story, error) {
	return n.submit(ctx, url.Values{"wait": {string(until)}}, encodedItem, proof)
}

func (n *Node) submit(ctx context.Context, query url.Values, encodedItem, proof []byte) (Story, error) {
	story, err := decode[Story](1)(n.upload(ctx, "/v1/items", query, encodedItem, proof))
	if err == nil && story.ID != item.Body(encodedItem).ID() {
		return Story{}, errors.New("the answer to /v1/items is no story of this item, so it is not a relay's")
	}
	return story, err
}

// upload tries once more if the relay had just closed the idle connection that the request was
// written to. net/http does so only for a request small enough to be written before that shows.
func (n *Node) upload(ctx context.Context, path string, query url.Values, items, proof []byte) (*http.Response, error) {
	query.Set("sent", fmt.Sprint(time.Now().UnixMilli()))
	if n.ack != "" {
		query.Set("ack", string(n.ack))
	}
	if n.after != (item.ID{}) {
		query.Set("after", n.after.String())
	}
	path += "?" + query.Encode()
	var wasIdle atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { wasIdle.Store(c.WasIdle) }}
	response, err := n.post(httptrace.WithClientTrace(ctx, trace), path, items, proof)
	if err != nil && AsProblem(err) == nil && wasIdle.Load() && ctx.Err() == nil {
		response, err = n.post(ctx, path, items, proof)
	}
	return response, err
}

func (n *Node) post(ctx context.Context, path string, items, proof []byte) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, n.base+path, nil)
	if err != nil {
		return nil, err
	}
	req.GetBody = func() (io.ReadCloser, error) {
		return &payload{net.Buffers{items, proof}, n.uploads}, nil
	}
	req.Body, _ = req.GetBody()
	req.ContentLength = int64(len(items) + len(proof))
	req.Header.Set("Content-Type", "application/octet-stream")
	if n.asksFirst {
		req.Close = n.after != item.ID{} // or net/http uploads after a refusal all the same, to keep its connection to a balancer
		req.Header.Set("Expect", "100-continue")
		req.Header.Set("Tidewater-Expect", "100-continue") // over HTTP/2, a relay can't see the other
	}
	req.Header["Idempotency-Key"] = nil // not sent: it tells net/http that the request may be repeated
	return n.do(req)
}

// Story tells what this node knows of an item. A relay knows the items that it accepted,
// and a builder those that are pending or in a finalized batch that it keeps.
func (n *Node) Story(ctx context.Context, id item.ID) (Story, error) {
	return decode[Story](1)(n.get(ctx, "/v1/items/"+id.String()))
}

// Coverage fetches from a builder a proof that covers the item and its opening:
// an encoded batch.Coverage.
func (n *Node) Coverage(ctx context.Context, id item.ID) ([]byte, error) {
	return read(batchBytes)(n.get(ctx, "/v1/items/"+id.String()+"/proof"))
}

// Segment lists a segment's items, if this node holds them covered.
func (n *Node) Segment(ctx context.Context, name set.Name) (Segment, error) {
	return decode[Segment](rosterEntries)(n.get(ctx, "/v1/segments/"+name.String()))
}

// Pool lists up to limit of a builder's covered items, oldest first. The cursor
// is empty or the previous page's Next. A limit of 0 leaves it to the builder.
func (n *Node) Pool(ctx context.Context, cursor string, limit int) (PoolPage, error) {
	path := fmt.Sprintf("/v1/pool?cursor=%s&limit=%d", url.QueryEscape(cursor), limit)
	return decode[PoolPage](pageEntries)(n.get(ctx, path))
}

// An Account picks items by one of their ends. Make it with From or To.
type Account struct{ query string }

// From picks the items of a sender.
func From(sender item.Hash) Account { return Account{"sender=" + sender.String()} }

// To picks the items whose target is a recipient, or a blob's root.
func To(recipient item.Hash) Account { return Account{"recipient=" + recipient.String()} }

// Pending is Pool for one account's items.
func (n *Node) Pending(ctx context.Context, a Account, cursor string, limit int) (PoolPage, error) {
	return decode[PoolPage](pageEntries)(n.get(ctx, fmt.Sprintf("/v1/pool?%s&cursor=%s&limit=%d", a.query, url.QueryEscape(cursor), limit)))
}

// Included lists an account's items in the finalized batches that a builder keeps, newest first. It pages as Pool does.
func (n *Node) Included(ctx context.Context, a Account, cursor string, limit int) (ItemPage, error) {
	return decode[ItemPage](pageEntries)(n.get(ctx, fmt.Sprintf("/v1/items?%s&cursor=%s&limit=%d", a.query, url.QueryEscape(cursor), limit)))
}

// BatchContents lists up to limit of a batch's items, from a position on. Height 0 asks for the latest batch.
func (n *Node) BatchContents(ctx context.Context, height, from uint64, limit int) (BatchContents, error) {
	return decode[BatchContents](pageEntries)(n.get(ctx, fmt.Sprintf("/v1/batches/%s/items?from=%d&limit=%d", heightName(height), from, limit)))
}

func heightName(height uint64) string {
	if height == 0 {
		return "latest"
	}
	return fmt.Sprint(height)
}

// Batches lists up to limit of a builder's retained batches, from a height upwards.
// A limit of 0 leaves it to the builder.
func (n *Node) Batches(ctx context.Context, from uint64, limit int) (BatchPage, error) {
	return decode[BatchPage](pageEntries)(n.get(ctx, fmt.Sprintf("/v1/batches?from=%d&limit=%d", from, limit)))
}

// BatchFile fetches the batch at a height, without its commit. With a chain, that file is the same at every builder.
func (n *Node) BatchFile(ctx context.Context, height uint64) ([]byte, error) {
	return read(batchBytes)(n.get(ctx, fmt.Sprintf("/v1/batches/%d?commit=false", height)))
}

// FinalBatch fetches the batch at a height, with its commit if there is a chain. Package verify checks it.
// It also has the attestation that shows it to be final, unless the builder can gather none just then, as in a halt.
func (n *Node) FinalBatch(ctx context.Context, height uint64) ([]byte, error) {
	return read(batchBytes)(n.getAttested(ctx, fmt.Sprintf("/v1/batches/%d", height)))
}

// Inclusion fetches evidence that the batch at a height includes an item, attested as in [Node.FinalBatch]. Package verify checks it.
func (n *Node) Inclusion(ctx context.Context, height uint64, id item.ID) ([]byte, error) {
	return read(evidenceBytes)(n.getAttested(ctx, fmt.Sprintf("/v1/batches/%d/items/%v", height, id)))
}

func (n *Node) getAttested(ctx context.Context, path string) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, n.base+path, nil)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Prefer", "attestation")
	return n.do(req)
}

// Heads fetches from a builder at most so many of the chain's heads, from a height downwards. Package verify checks them.
func (n *Node) Heads(ctx context.Context, from uint64, most int) ([]byte, error) {
	return read(batchBytes)(n.get(ctx, fmt.Sprintf("/v1/batches/%d/heads?limit=%d", from, most)))
}

// Seal asks a builder to seal a batch now, and returns the batch's file.
// Only the builder's owner may: see [Node.WithToken].
func (n *Node) Seal(ctx context.Context, seal SealRequest) ([]byte, error) {
	return read(batchBytes)(n.postJSON(ctx, "/v1/batches", seal))
}

func (n *Node) postJSON(ctx context.Context, path string, request any) (*http.Response, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, n.base+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", "application/json")
	return n.do(req)
}

// Genesis fetches the node's genesis. A node can serve any that it likes, so compare its Network with an ID that you trust.
func (n *Node) Genesis(ctx context.Context) (*genesis.Genesis, error) {
	g, err := decode[genesis.Genesis](rosterEntries)(n.get(ctx, "/v1/genesis"))
	if err == nil {
		err = g.Check()
	}
	if err != nil {
		return nil, err
	}
	return &g, nil
}

// Status returns the node's account of itself.
func (n *Node) Status(ctx context.Context) (Status, error) {
	return decode[Status](pageEntries)(n.get(ctx, "/v1/status"))
}

// Live returns nil if the node's process answers.
func (n *Node) Live(ctx context.Context) error {
	_, err := read(smallBytes)(n.get(ctx, "/livez"))
	return err
}

// Ready returns nil if the node has caught up and can do its job.
func (n *Node) Ready(ctx context.Context) error {
	_, err := read(smallBytes)(n.get(ctx, "/readyz"))
	return err
}

// Synced returns nil if a builder is ready, votes, and has every batch that it is set to keep.
func (n *Node) Synced(ctx context.Context) error {
	_, err := read(smallBytes)(n.get(ctx, "/syncz"))
	return err
}

// Metrics returns the node's metrics in the Prometheus text format.
func (n *Node) Metrics(ctx context.Context) ([]byte, error) {
	return read(evidenceBytes)(n.get(ctx, "/metrics"))
}

func (n *Node) get(ctx context.Context, path string) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, n.base+path, nil)
	if err != nil {
		return nil, err
	}
	return n.do(req)
}

// do returns a response only if it is a success.
func (n *Node) do(req *http.Request) (*http.Response, error) {
	if n.token != "" {
		req.Header.Set("Authorization", "Bearer "+n.token)
	} else if n.user != nil {
		password, _ := n.user.Password()
		req.SetBasicAuth(n.user.Username(), password)
	}
	if n.hold > 0 {
		req.Header.Add("Prefer", fmt.Sprintf("wait=%.0f", n.hold.Seconds()))
	}
	req.Close = req.Close || n.hangUp
	req.Header.Set("Accept-Encoding", "identity") // or net/http unpacks an answer, to any size
	direct := *n.http
	direct.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse } // only the caller says whom it calls
	resp, err := direct.Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusOK || resp.StatusCode == http.StatusAccepted && n.ack == AckLogged {
		return resp, nil
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, smallBytes))
	var problem Problem
	if err != nil || json.Unmarshal(body, &problem) != nil || problem.Code == "" || problem.Type != problemType+problem.Code {
		// Not a node's answer but a proxy's, say, so it tells nothing about the outcome.
		return nil, fmt.Errorf("%s %s: %s", req.Method, req.URL, resp.Status)
	}
	return nil, &problem
}
