package launch

import (
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

func TestConfineHoldsAProcessToItsCoresAndLetsItGo(t *testing.T) {
	cores, err := Cores()
	if err != nil {
		t.Fatal(err)
	}
	p, err := Start(exec.Command("sleep", "600"))
	if err != nil {
		t.Fatal(err)
	}
	defer p.Kill()
	for _, want := range [][]int{cores[len(cores)-1:], cores} {
		var got unix.CPUSet
		if err := p.Confine(want); err != nil {
			t.Fatal(err)
		}
		if err := unix.SchedGetaffinity(p.cmd.Process.Pid, &got); err != nil || got.Count() != len(want) || !got.IsSet(want[0]) {
			t.Errorf("it may run on %d cores, want %v: %v", got.Count(), want, err)
		}
	}
}
