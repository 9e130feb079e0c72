// Signer answers as a --signer for the key in a file. It is the control of a-silent-signer.
package main

import (
	"fmt"
	"os"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

func main() {
	key := item.NewKey(fixture.Must(genesis.LoadKey(os.Args[1])))
	fmt.Printf("%v %x\n", key.Sender(), key.Public())
	for {
		var context string
		var message []byte
		if _, err := fmt.Scanf("%s %x\n", &context, &message); err != nil {
			return
		}
		fmt.Printf("%x\n", fixture.Must(key.SignMessage(context, message)))
	}
}
