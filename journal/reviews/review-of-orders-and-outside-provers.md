# Orders and outside provers
