package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

const relays = 4

// A network is a devnet and a follower, each on cores of its own.
type network struct {
	dir        string
	genesis    *genesis.Genesis
	relays     []*client.Node
	builder    *client.Node
	read       *client.Node // the follower, or the builder
	otherCores int
	ports      *launch.Ports
	processes  []*launch.Process
}

func startNetwork(ctx context.Context) (n *network, err error) {
	all, err := launch.Cores()
	if err == nil && len(all) <= *cores {
		err = fmt.Errorf("-cores: the follower wants %d, and that leaves none of these %d for the network and the clients", *cores, len(all))
	}
	if err != nil {
		return nil, err
	}
	n = &network{otherCores: len(all) - *cores}
	if n.dir, err = os.MkdirTemp("", "readers-"); err != nil {
		return nil, err
	}
	if n.ports, err = launch.ReservePorts(1); err != nil {
		return n, err
	}
	if err := exec.Command("taskset", "-acp", list(all[*cores:]), strconv.Itoa(os.Getpid())).Run(); err != nil {
		return n, fmt.Errorf("taskset: %w", err)
	}
	devnet, err := n.start(all[*cores:], "devnet", "--dir", n.dir, "--traffic=0", "--prover=free",
		fmt.Sprint("--relays=", relays), fmt.Sprint("--builders=", *builders), fmt.Sprint("--rating=", *rate), fmt.Sprint("--block-interval=", *interval))
	if err != nil {
		return n, err
	}
	var endpoints struct{ Relays, Builders []string }
	for endpoints.Builders == nil {
		select {
		case <-devnet.Done():
			return n, errors.New(launch.LastWords(devnet, filepath.Join(n.dir, "devnet.log")))
		default:
		}
		if text, err := os.ReadFile(filepath.Join(n.dir, "endpoints.json")); err == nil && json.Unmarshal(text, &endpoints) != nil || !wait.For(ctx, 100*time.Millisecond) {
			return n, errors.New("the devnet has given no endpoints")
		}
	}
	for _, url := range endpoints.Relays {
		n.relays = append(n.relays, client.NewNode(url, nil))
	}
	api, file := fmt.Sprint("127.0.0.1:", n.ports.First), filepath.Join(n.dir, "genesis.json")
	if n.builder, n.read = client.NewNode(endpoints.Builders[0], nil), client.NewNode(api, nil); *atBuilder {
		n.read = n.builder
	} else if follower, err := n.start(all[:*cores], "follow", "--genesis", file, "--dir", filepath.Join(n.dir, "follower"), "--api", api, "--from", endpoints.Builders[0], "--pprof"); err != nil {
		return n, err
	} else if !follower.AwaitReady(ctx, n.read) {
		return n, errors.New(launch.LastWords(follower, filepath.Join(n.dir, "follow.log")))
	}
	n.genesis, err = genesis.Load(file)
	return n, err
}

func list(cores []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
}

func (n *network) start(cores []int, command string, flags ...string) (*launch.Process, error) {
	out, err := os.Create(filepath.Join(n.dir, command+".log"))
	if err != nil {
		return nil, err
	}
	defer out.Close()
	cmd := exec.Command("taskset", append([]string{"-c", list(cores), *binary, command}, flags...)...)
	cmd.Stdout, cmd.Stderr = out, out
	p, err := launch.Start(cmd)
	if err == nil {
		n.processes = append(n.processes, p)
	}
	return p, err
}

func (n *network) stop() {
	said, _ := os.ReadFile(filepath.Join(n.dir, "follow.log")) // there is none with -at-builder
	os.Stderr.Write(said)
	for _, p := range n.processes {
		p.Stop(10 * time.Second)
	}
	if n.ports != nil {
		n.ports.Release()
	}
	os.RemoveAll(n.dir)
}

type usage struct{ cpu, resident float64 }

// usageOf is zeros if the node doesn't answer.
func usageOf(ctx context.Context, node *client.Node) usage {
	metrics, _ := node.Metrics(ctx)
	value := func(name string) (v float64) {
		if found := regexp.MustCompile(`(?m)^` + name + ` (.+)$`).FindSubmatch(metrics); found != nil {
			v, _ = strconv.ParseFloat(string(found[1]), 64)
		}
		return v
	}
	return usage{value("process_cpu_seconds_total"), value("process_resident_memory_bytes")}
}

func (n *network) profile(ctx context.Context, file string) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", n.read.URL(), min(20, length.Seconds()-1)), nil) // the URL is sound
	response, err := http.DefaultClient.Do(request)
	var data []byte
	if err == nil {
		defer response.Body.Close()
		data, err = io.ReadAll(response.Body)
	}
	if err = errors.Join(err, os.WriteFile(file, data, 0o644)); err != nil {
		log.Print("-profile: ", err)
	}
}
