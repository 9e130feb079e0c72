"""Feeds the decoder of links by hand. It starts no node."""

import unittest

from spec.codec import Invalid
from spec.messages import Speaker


class Fillers(unittest.TestCase):
    def test_a_filler_is_skipped(self):
        self.assertEqual(Speaker().says(bytes([254])), (0, 0))

    def test_nothing_else_passes_for_one(self):
        for message in (b"", bytes([254, 0]), bytes([253]), bytes([255])):
            with self.subTest(message=message), self.assertRaises(Invalid):
                Speaker().says(message)
