//go:build realtime

package test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/item"
)

func TestTheGuidesProceduresWork(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not on the PATH")
	}
	t.Parallel()
	ports, err := launch.ReservePorts(guidePorts)
	check(t, err)
	defer ports.Release()
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience+item.MaxLifetime) // a relay hands on a lifetime after its start
	defer cancel()

	dir := t.TempDir()
	// In a list joined by &&, only the last command's failure would end the script.
	shell := exec.CommandContext(ctx, "bash", "-exc", strings.ReplaceAll(rehearsal(t, ports.First), " && ", "; "))
	shell.Dir, shell.Env = dir, append(os.Environ(), "PATH="+filepath.Dir(devnet.program)+":"+os.Getenv("PATH"))
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	transcript, err := os.Create(filepath.Join(dir, "transcript"))
	check(t, err)
	defer transcript.Close()
	shell.Stdout, shell.Stderr = transcript, transcript
	check(t, shell.Start())
	defer syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // the nodes of a script that failed
	failure := shell.Wait()

	said, _ := os.ReadFile(transcript.Name())
	if failure != nil || strings.Count(string(said), "and now in force") != 9 || !strings.Contains(string(said), "Final: a quorum") {
		t.Errorf("%v, after:\n%s", failure, said[max(0, len(said)-4000):])
	}
	logs, _ := filepath.Glob(filepath.Join(dir, "*.log"))
	for _, path := range logs {
		log, _ := os.ReadFile(path)
		if t.Failed() {
			t.Logf("%s ends:\n%s", filepath.Base(path), log[max(0, len(log)-1500):])
		}
		if line := regexp.MustCompile(`.*(level=ERROR|WARN msg="hung up").*`).Find(log); line != nil {
			t.Errorf("%s: %s", filepath.Base(path), line)
		}
	}
}
