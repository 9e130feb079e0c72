#!/usr/bin/env python3
"""Plots the bytes into the worst relay against the size of the network:  plot.py REPORT... > size.svg"""
import json
import math
import sys

LEFT, RIGHT, TOP, BOTTOM, MOST = 70, 590, 30, 290, 10
SHAPES = {8: ("#b3541e", "one mesh, 8 peers folded"), 4: ("#1e6fb3", "shards of 250, 4 peers folded")}


def x(relays):
    return round(LEFT + (RIGHT - LEFT) * math.log(relays / 250, 64))


def y(megabytes):
    return round(BOTTOM - (BOTTOM - TOP) * megabytes / MOST)


reports = sorted((json.load(open(name)) for name in sys.argv[1:]), key=lambda r: r["relays"])
print('<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 640 345" font-family="sans-serif" font-size="12">')
print('<rect width="640" height="345" fill="white"/>')
print(f'<text x="{LEFT}" y="18" font-size="14">MB/s into the worst relay, at 5 items/s for each relay</text>')
print('<text x="330" y="332" text-anchor="middle">relays (filled: real processes; hollow: simulated)</text>')
for level in range(0, MOST + 1, 2):
    print(f'<path d="M{LEFT} {y(level)}H{RIGHT}" stroke="#ddd"/><text x="46" y="{y(level) + 4}" text-anchor="end">{level}</text>')
for relays in (250, 1000, 4000, 16000):
    print(f'<text x="{x(relays)}" y="308" text-anchor="middle">{relays:,}</text>')
for fan_in, (colour, name) in SHAPES.items():
    points = [(r, r["relay_in_bytes_per_s"]["max"] / 1e6) for r in reports if r["fan_in"] == fan_in]
    line = " ".join(f'{x(r["relays"])},{y(mb)}' for r, mb in points)
    print(f'<polyline fill="none" stroke="{colour}" stroke-width="2" points="{line}"/>')
    print(f'<text x="{RIGHT}" y="{y(points[-1][1]) + 28}" fill="{colour}" text-anchor="end">{name}</text>')
    for r, mb in points:
        fill = "white" if r["mode"] == "simulated" else colour
        print(f'<circle cx="{x(r["relays"])}" cy="{y(mb)}" r="4" stroke="{colour}" fill="{fill}"/>')
        print(f'<text x="{x(r["relays"])}" y="{y(mb) - 9}" fill="{colour}" text-anchor="middle">{mb:.2f}</text>')
print("</svg>")
