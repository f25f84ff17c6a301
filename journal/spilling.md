# Spilling only what does not fit
