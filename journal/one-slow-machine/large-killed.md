
`mixed`. Medians and p99s are the medians of each second's. From `reads` on, the figures are of all ingest nodes together, a second.

| seconds | nodes/s | acknowledgement median, s | p99 | longest | queries/s | their p99, s | reads | listings | parents from the store | takeovers | idle cores | stolen cores | most stolen from one, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 5 | 1.43M | 0.226 | 0.388 | 1.34 | 108 | 4.8 | 4.82k | 4.06 | 0.896 | 0 | 9.34 | 0.93 | 10.8 |
| 5 to 10 | 1.51M | 0.218 | 0.36 | 0.512 | 173 | 2.72 | 4.34k | 0 | 0 | 0 | 11.5 | 0.389 | 11.5 |
| 10 to 15 | 1.5M | 0.222 | 0.352 | 0.512 | 231 | 2.24 | 4.27k | 0.811 | 0 | 0 | 11.6 | 0.374 | 12.5 |
| 15 to 20 | 1.5M | 0.218 | 0.348 | 0.476 | 248 | 2.18 | 4.73k | 2.5 | 0 | 0 | 11 | 0.323 | 5.53 |
| 20 to 25 | 1.49M | 0.232 | 0.38 | 0.544 | 258 | 1.81 | 5.26k | 2.33 | 0 | 0 | 8.92 | 0.71 | 10.5 |
| 25 to 30 | 1.51M | 0.23 | 0.416 | 0.592 | 266 | 1.89 | 4.83k | 0.764 | 0 | 0 | 9.3 | 0.697 | 13.4 |
| 30 to 35 | 1.48M | 0.224 | 0.452 | 0.624 | 275 | 1.63 | 5.18k | 3.48 | 0 | 0 | 9.52 | 0.657 | 7.91 |
| 35 to 40 | 1.52M | 0.23 | 0.404 | 0.632 | 278 | 1.9 | 4.32k | 1.87 | 75.9 | 0 | 9.26 | 0.328 | 3.95 |
| 40 to 45 | 417k | 3.81 | 5.31 | 6.59 | 204 | 2.82 | 6.07k | 87.4 | 1.7k | 5.19 | 4.78 | 0.541 | 7.76 |
| 45 to 50 | 1.59M | 3.17 | 3.94 | 5.38 | 194 | 2.46 | 7.23k | 75.8 | 11.4 | 0.213 | 2.89 | 1.06 | 11.5 |
| 50 to 55 | 2.35M | 1.39 | 2.4 | 3.74 | 195 | 2.56 | 6.28k | 6.97 | 0 | 0 | 3.02 | 0.931 | 10.6 |
| 55 to 60 | 1.64M | 0.512 | 1.34 | 2.78 | 207 | 2.37 | 5.19k | 76.6 | 0 | 0.6 | 3.48 | 0.685 | 6.98 |
| 60 to 65 | 1.5M | 0.254 | 0.412 | 0.6 | 203 | 3.2 | 3.52k | 12.4 | 0 | 0 | 3.59 | 0.679 | 6.53 |
| 65 to 70 | 1.35M | 0.3 | 0.864 | 2.75 | 197 | 4.86 | 3.75k | 26.3 | 31.8 | 0.622 | 3.46 | 0.862 | 11.7 |
| 70 to 75 | 1.67M | 0.372 | 0.696 | 2.02 | 196 | 4.06 | 4.68k | 13.4 | 0 | 0.178 | 3.3 | 0.882 | 9.41 |
| 75 to 80 | 1.48M | 0.26 | 0.456 | 0.672 | 195 | 3.62 | 4.45k | 2.83 | 0 | 0 | 4.28 | 0.48 | 6.66 |
| 80 to 85 | 1.5M | 0.256 | 0.46 | 0.624 | 204 | 4.8 | 4.35k | 30.9 | 0 | 0 | 6.15 | 1.07 | 16.3 |
| 85 to 90 | 1.04M | 1.28 | 2.46 | 3.26 | 199 | 2.91 | 6.47k | 120 | 0 | 4.2 | 9.08 | 0.799 | 8.9 |
| 90 to 95 | 1.98M | 0.244 | 0.488 | 1.95 | 237 | 2.4 | 8.37k | 21 | 0 | 0 | 8.64 | 0.567 | 5.54 |
| 95 to 100 | 1.47M | 0.238 | 0.384 | 0.576 | 237 | 2.14 | 6.83k | 14.2 | 0 | 0 | 8.51 | 0.511 | 4.9 |
| 100 to 105 | 1.51M | 0.226 | 0.372 | 0.552 | 279 | 1.81 | 7.28k | 7.57 | 0 | 0 | 9.24 | 0.341 | 2.97 |
| 105 to 110 | 1.51M | 0.224 | 0.352 | 0.496 | 274 | 1.81 | 6.79k | 3.34 | 0 | 0 | 10.1 | 0.23 | 3.28 |
| 110 to 115 | 1.49M | 0.236 | 0.364 | 0.5 | 282 | 1.9 | 9.25k | 5.9 | 0 | 0 | 8.64 | 0.374 | 4.6 |
| 115 to 120 | 1.51M | 0.224 | 0.352 | 0.52 | 285 | 1.97 | 7.54k | 2.59 | 0 | 0 | 10.1 | 0.23 | 3.58 |
| 120 to 125 | 1.49M | 0.22 | 0.344 | 0.456 | 298 | 1.78 | 5.98k | 3.94 | 0 | 0 | 10.4 | 0.205 | 3.28 |
| 125 to 130 | 1.51M | 0.224 | 0.364 | 0.452 | 292 | 1.66 | 6.7k | 5.47 | 0 | 0 | 9.94 | 0.262 | 4.55 |
| 130 to 135 | 1.49M | 0.222 | 0.36 | 0.456 | 288 | 1.73 | 5.26k | 1.17 | 0 | 0.174 | 11 | 0.48 | 11.6 |
