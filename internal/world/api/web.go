package api

import (
	"net/http"

	"github.com/rs/cors"
)

// crossOrigin lets the pages of the allowed origins call h. Authorization is
// not among their headers, so no page can be the owner.
func crossOrigin(origins []string, h http.Handler) http.Handler {
	if len(origins) == 0 {
		return h // the library would take that for all
	}
	return cors.New(cors.Options{
		AllowedOrigins: origins,
		AllowedHeaders: []string{"Content-Type", "Last-Event-ID", "Prefer"},
		ExposedHeaders: []string{"Retry-After", "RateLimit", "RateLimit-Policy", "Preference-Applied"},
		MaxAge:         7200, // the most that Chromium honours
	}).Handler(h)
}
