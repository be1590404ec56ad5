# The dense merge

One event with an ancient parent cost every resident of the full room 6 s, nearly half of it in the hash tables of the generic merge.
The dense merge resolves any conflict in a few passes over columns and bit sets.
