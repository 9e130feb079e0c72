// Package text reads input as people save and type it, and writes their files whole.
package text

import (
	"bytes"
	"encoding/hex"
	"io"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Reader returns UTF-8, whichever byte order mark r begins with. Windows PowerShell's > writes UTF-16, and Notepad may mark UTF-8.
func Reader(r io.Reader) io.Reader {
	return transform.NewReader(r, &prompt{Transformer: unicode.BOMOverride(transform.Nop)})
}

// prompt lets through a first line that is shorter than a byte order mark, since its writer may be waiting for an answer.
type prompt struct {
	transform.Transformer
	begun bool
}

func (p *prompt) Transform(dst, src []byte, atEOF bool) (written, read int, err error) {
	written, read, err = p.Transformer.Transform(dst, src, atEOF || !p.begun && len(src) < 3 && bytes.HasSuffix(src, []byte("\n")))
	p.begun = p.begun || read > 0
	return written, read, err
}

// ReadFile is os.ReadFile through a [Reader].
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(Reader(file))
}

// HexDigits returns hexadecimal without the 0x that wallets' libraries put before it.
func HexDigits(s string) string {
	return strings.TrimPrefix(strings.ToLower(s), "0x")
}

// Hex decodes hexadecimal in either case, with or without 0x.
func Hex(s string) ([]byte, error) { return hex.DecodeString(HexDigits(s)) }
